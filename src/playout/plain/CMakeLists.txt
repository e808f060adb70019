framealign_part(plain fa_barrier)
