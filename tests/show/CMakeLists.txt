framealign_tests(show fa_node fa_agent fa_plain fa_relay fa_sim fa_world)
target_compile_definitions(show_tests PRIVATE STORED_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/stored")
