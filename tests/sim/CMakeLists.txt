framealign_tests(sim fa_sim)
