framealign_tests(io fa_io)
