framealign_tests(check fa_check fa_sim)
