framealign_part(ledger fa_cluster fa_clock)
