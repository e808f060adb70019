pkg_check_modules(LIBAV REQUIRED IMPORTED_TARGET GLOBAL libavformat libavcodec libavutil)
framealign_part(media fa_client fa_capture PkgConfig::LIBAV)
