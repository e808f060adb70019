# Walking every field of every format takes minutes to optimize.
add_compile_options(-O0)
framealign_tests(released fa_barrier fa_media_out fa_show)

add_executable(write_formats EXCLUDE_FROM_ALL writer/main.cpp)
target_include_directories(write_formats PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(write_formats PRIVATE fa_io fa_wire)
