framealign_part(complete fa_barrier fa_ledger)
