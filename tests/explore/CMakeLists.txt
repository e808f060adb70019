framealign_tests(explore fa_explore)
