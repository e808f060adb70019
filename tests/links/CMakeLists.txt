framealign_tests(links fa_cluster fa_world)
