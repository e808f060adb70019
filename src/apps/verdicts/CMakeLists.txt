framealign_part(verdicts fa_cluster fa_clock)
