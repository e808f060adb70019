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

# Real encoders stamp frames as they are scheduled. A late stamp costs a mosaic a picture, or keeps a stream off air,
# and the tests of inputs measure stamps to a millisecond.
framealign_own_cores(6 "^media.test_(serve|streams|inputs)")
framealign_own_cores(4 "^media.test_router" LONG)
