find_package(fmt REQUIRED GLOBAL)
pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
framealign_part(core fmt::fmt PkgConfig::XXHASH)
