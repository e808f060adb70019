pkg_check_modules(CONVERTERS REQUIRED IMPORTED_TARGET GLOBAL libswresample libswscale)
pkg_check_modules(CAIRO REQUIRED IMPORTED_TARGET GLOBAL cairo)
framealign_part(receiver fa_lockstep fa_media_pictures fa_client fa_ledger fa_settings PkgConfig::CONVERTERS PkgConfig::CAIRO
  Threads::Threads)
