framealign_part(clock fa_wire)
