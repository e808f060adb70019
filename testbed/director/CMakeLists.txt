framealign_part(director fa_check)
