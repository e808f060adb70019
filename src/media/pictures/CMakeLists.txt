pkg_check_modules(SCALER REQUIRED IMPORTED_TARGET GLOBAL libswscale)
framealign_part(media_pictures fa_media_common PkgConfig::SCALER)
