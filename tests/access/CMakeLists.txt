framealign_tests(access fa_io)
