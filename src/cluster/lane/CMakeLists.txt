pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET GLOBAL libisal)
framealign_part(lane fa_wire PkgConfig::ISAL)
