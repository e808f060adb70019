framealign_tests(io REAL_TIME fa_io fa_media_router)

# In FIPS mode a link stays inside TLS.
add_test(NAME io.links_inside_tls COMMAND io_tests --gtest_filter=*LinkTest*Worker*/Encrypted)
set_tests_properties(io.links_inside_tls PROPERTIES LABELS io ENVIRONMENT LIBGCRYPT_FORCE_FIPS_MODE=1)
