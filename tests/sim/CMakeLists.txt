framealign_tests(sim LONG fa_sim)
