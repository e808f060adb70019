framealign_tests(io fa_io fa_media_router)
