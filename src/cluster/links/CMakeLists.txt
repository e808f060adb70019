framealign_part(cluster fa_clock)
