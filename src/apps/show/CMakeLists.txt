framealign_part(show fa_cli fa_cluster)
