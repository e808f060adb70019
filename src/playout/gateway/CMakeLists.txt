framealign_part(gateway fa_barrier)
