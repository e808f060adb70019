framealign_tests(settings fa_settings)
target_compile_definitions(settings_tests PRIVATE REFERENCE_FILE="${PROJECT_SOURCE_DIR}/packaging/framealign.toml")
