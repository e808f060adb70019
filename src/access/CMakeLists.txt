find_package(OpenSSL 3 REQUIRED)
framealign_part(access fa_wire OpenSSL::Crypto)
