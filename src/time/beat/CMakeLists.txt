framealign_part(beat fa_wire)
