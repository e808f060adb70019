framealign_tests(store fa_store fa_world)
