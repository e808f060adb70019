framealign_tests(barrier fa_barrier)
