framealign_tests(store fa_store fa_world fa_files)

add_executable(store_bench bench/main.cpp)
target_link_libraries(store_bench PRIVATE fa_store fa_world fa_io)
