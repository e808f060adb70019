framealign_part(client fa_io fa_barrier)
