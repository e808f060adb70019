framealign_part(barrier fa_output fa_cluster fa_clock fa_beat)
