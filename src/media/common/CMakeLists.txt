pkg_check_modules(LIBAV REQUIRED IMPORTED_TARGET GLOBAL libavformat libavcodec libavutil)
pkg_check_modules(SRT REQUIRED IMPORTED_TARGET GLOBAL srt)
framealign_part(media_common fa_client PkgConfig::LIBAV PkgConfig::SRT)
