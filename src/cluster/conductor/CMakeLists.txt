framealign_part(conductor fa_clock fa_beat)
