framealign_part(store fa_catalog fa_clock fa_cluster fa_sending)
