framealign_part(sending fa_wire)
