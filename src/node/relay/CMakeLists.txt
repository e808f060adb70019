framealign_part(relay fa_barrier fa_store)
