framealign_tests(scenario fa_scenario)
target_compile_definitions(scenario_tests PRIVATE SCENARIOS_FOLDER="${PROJECT_SOURCE_DIR}/scenarios")
