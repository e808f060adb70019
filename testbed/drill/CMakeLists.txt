framealign_part(drill fa_director fa_node fa_agent fa_status fa_world fa_relay)
