framealign_part(conductor fa_cluster fa_clock fa_beat)
