framealign_tests(sim fa_sim)
target_compile_definitions(sim_tests PRIVATE SCENARIOS_FOLDER="${PROJECT_SOURCE_DIR}/scenarios")
