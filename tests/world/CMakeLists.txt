framealign_tests(world fa_world)
