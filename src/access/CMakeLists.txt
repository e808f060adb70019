framealign_part(access fa_wire)
