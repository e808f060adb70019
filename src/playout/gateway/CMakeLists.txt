framealign_part(gateway fa_complete)
