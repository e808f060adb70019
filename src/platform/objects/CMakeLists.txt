find_package(CURL 7.86 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(INIH REQUIRED IMPORTED_TARGET GLOBAL inih)
framealign_part(objects fa_files CURL::libcurl OpenSSL::Crypto PkgConfig::INIH)
