framealign_part(plain fa_gateway fa_scenario)
