framealign_part(node fa_store fa_conductor fa_relay)
