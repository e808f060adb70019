framealign_part(gateway fa_complete fa_relay)
