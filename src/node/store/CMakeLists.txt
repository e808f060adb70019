framealign_part(store fa_clock fa_cluster fa_sending)
