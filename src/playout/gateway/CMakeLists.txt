framealign_part(gateway fa_barrier fa_node)
