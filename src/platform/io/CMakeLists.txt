find_package(OpenSSL 3 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(GCRYPT REQUIRED IMPORTED_TARGET libgcrypt)
framealign_part(io fa_access OpenSSL::SSL PkgConfig::GCRYPT Threads::Threads)
# Asio 1.22 picks its allocator by which standard headers came before it, so two files could disagree on how to free.
target_compile_definitions(fa_io PUBLIC ASIO_HAS_STD_ALIGNED_ALLOC=1)
