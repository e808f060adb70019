framealign_tests(replay fa_media_router fa_control fa_multiview fa_tape fa_node fa_agent fa_complete fa_world)
target_sources(replay_tests PRIVATE ../show/rig.cpp ../show/encoder.cpp)
