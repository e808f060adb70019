framealign_tests(media fa_media)

# Never instrumented, because stock encoders load it too.
add_library(shifted_clocks MODULE shifted_clocks.c)
target_compile_options(shifted_clocks PRIVATE -fno-sanitize=all)
target_link_options(shifted_clocks PRIVATE -fno-sanitize=all)
framealign_python_tests(media)

# Real encoders stamp frames as they are scheduled, so these runs get the machine to themselves.
get_property(shows DIRECTORY PROPERTY TESTS)
set_tests_properties(${shows} PROPERTIES RUN_SERIAL ON)
