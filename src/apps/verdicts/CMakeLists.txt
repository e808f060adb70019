framealign_part(verdicts fa_cluster)
