framealign_part(cluster fa_clock fa_lane)
