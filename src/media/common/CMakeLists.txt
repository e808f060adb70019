pkg_check_modules(LIBAV REQUIRED IMPORTED_TARGET GLOBAL libavformat libavcodec libavutil)
framealign_part(media_common fa_client PkgConfig::LIBAV)
