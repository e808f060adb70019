framealign_part(output fa_cluster fa_clock)
