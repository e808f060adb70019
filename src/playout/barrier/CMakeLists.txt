framealign_part(barrier fa_cluster fa_clock fa_beat)
