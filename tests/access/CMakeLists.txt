framealign_tests(access fa_io fa_gateway)
