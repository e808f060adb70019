framealign_part(cluster fa_wire)
