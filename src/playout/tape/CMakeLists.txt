framealign_part(tape fa_ledger)
