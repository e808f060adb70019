framealign_tests(barrier fa_barrier fa_world)
