framealign_tests(client fa_client)
