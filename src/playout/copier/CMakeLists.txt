framealign_part(copier fa_ledger)
