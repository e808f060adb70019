framealign_part(store fa_cluster)
