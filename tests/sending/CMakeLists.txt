framealign_tests(sending fa_sending fa_world)
