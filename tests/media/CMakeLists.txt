framealign_tests(media fa_media_in fa_media_out fa_media_project fa_media_router fa_world)
set_source_files_properties(recorded_file_test.cpp PROPERTIES
  COMPILE_DEFINITIONS EARLIER_RECORDING="${CMAKE_CURRENT_SOURCE_DIR}/recording-of-272142c")

# Never instrumented, because stock programs load them too.
foreach(preload full_disk shifted_clocks sync_log)
  add_library(${preload} MODULE ${preload}.c)
  target_compile_options(${preload} PRIVATE -fno-sanitize=all)
  target_link_options(${preload} PRIVATE -fno-sanitize=all)
endforeach()
framealign_python_tests(media)

# Real encoders stamp frames as they are scheduled, so each of these runs gets four cores, or all that there are.
get_property(shows DIRECTORY PROPERTY TESTS)
set_tests_properties(${shows} PROPERTIES PROCESSORS 2 COST 2)
# A late stamp costs a mosaic a picture, and uneven arrivals keep a stream off air, so these get the machine alone.
set(alone ${shows})
list(FILTER alone INCLUDE REGEX "^media.test_(serve|streams)")
set_tests_properties(${alone} PROPERTIES RUN_SERIAL ON)
# These measure their encoders' stamps to a millisecond, so they take turns. That is the longest run, so it starts first.
list(FILTER shows INCLUDE REGEX "^media.test_inputs")
set_tests_properties(${shows} PROPERTIES RESOURCE_LOCK stamps PROCESSORS 4 COST 4)
