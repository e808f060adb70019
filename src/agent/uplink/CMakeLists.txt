framealign_part(agent fa_capture fa_cluster)
