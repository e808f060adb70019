framealign_part(plain fa_gateway)
