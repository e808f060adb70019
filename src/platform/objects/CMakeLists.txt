find_package(CURL 7.86 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
framealign_part(objects fa_files CURL::libcurl OpenSSL::Crypto)
