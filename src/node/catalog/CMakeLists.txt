framealign_part(catalog fa_cluster)
