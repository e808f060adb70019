framealign_tests(clock fa_clock fa_world)
