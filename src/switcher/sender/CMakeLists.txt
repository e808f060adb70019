framealign_part(sender fa_media_in fa_settings Threads::Threads)
