framealign_part(store fa_cluster fa_sending)
