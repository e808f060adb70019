framealign_part(wire fa_core)
