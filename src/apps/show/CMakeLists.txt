framealign_part(show fa_cli)
