framealign_tests(show fa_node fa_agent fa_plain fa_sim fa_world)
