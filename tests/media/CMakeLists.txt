framealign_tests(media fa_media_in fa_media_out)

# Never instrumented, because stock programs load them too.
foreach(preload shifted_clocks sync_log)
  add_library(${preload} MODULE ${preload}.c)
  target_compile_options(${preload} PRIVATE -fno-sanitize=all)
  target_link_options(${preload} PRIVATE -fno-sanitize=all)
endforeach()
framealign_python_tests(media)

# Real encoders stamp frames as they are scheduled, so these runs get the machine to themselves.
get_property(shows DIRECTORY PROPERTY TESTS)
set_tests_properties(${shows} PROPERTIES RUN_SERIAL ON)
