framealign_part(world fa_core)
