framealign_part(files fa_core)
