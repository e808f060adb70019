framealign_part(wire fa_core)
set_source_files_properties(release.cpp PROPERTIES COMPILE_DEFINITIONS FRAMEALIGN_VERSION="${PROJECT_VERSION}")
