framealign_part(capture fa_clock fa_beat)
