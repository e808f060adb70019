add_library(flood STATIC parts/flood.cpp parts/lone_node.cpp parts/peers.cpp)
target_include_directories(flood PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(flood PUBLIC fa_node fa_io PRIVATE GTest::gtest)

framealign_tests(flood REAL_TIME flood)

add_executable(node_flood bench/main.cpp)
target_link_libraries(node_flood PRIVATE flood)
