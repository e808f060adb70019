framealign_tests(capture fa_capture)
