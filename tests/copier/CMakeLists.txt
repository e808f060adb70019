framealign_tests(copier fa_copier fa_world)
