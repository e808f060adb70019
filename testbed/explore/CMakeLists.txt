framealign_part(explore fa_sim)
