framealign_tests(client REAL_TIME fa_client)
