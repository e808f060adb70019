find_package(OpenSSL 3 REQUIRED)
framealign_part(access fa_wire fa_files OpenSSL::Crypto)
