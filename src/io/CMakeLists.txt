find_package(OpenSSL 3 REQUIRED)
framealign_part(io fa_access OpenSSL::SSL Threads::Threads)
