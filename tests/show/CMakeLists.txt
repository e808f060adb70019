framealign_tests(show fa_node fa_agent fa_barrier fa_world)
