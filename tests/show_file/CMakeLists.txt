framealign_tests(show_file fa_show)
