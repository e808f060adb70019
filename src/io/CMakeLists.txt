framealign_part(io fa_access)
