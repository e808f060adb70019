framealign_part(archive fa_copier)
