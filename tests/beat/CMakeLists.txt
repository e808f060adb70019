framealign_tests(beat fa_beat)
