framealign_tests(drill fa_drill)
