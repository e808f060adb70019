framealign_tests(store fa_store fa_world fa_files)
target_compile_definitions(store_tests PRIVATE OLD_RING="${CMAKE_CURRENT_SOURCE_DIR}/ring-0.1.0")

add_executable(store_bench bench/main.cpp)
target_link_libraries(store_bench PRIVATE fa_store fa_world fa_io)
