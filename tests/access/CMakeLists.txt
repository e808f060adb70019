framealign_tests(access fa_io fa_node fa_gateway)
