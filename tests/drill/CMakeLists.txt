framealign_tests(drill REAL_TIME fa_drill)

framealign_real_time_test(drill whole_drills ${CMAKE_CURRENT_SOURCE_DIR}/drill_test.py $<TARGET_FILE:framealign>)
framealign_own_cores(6 whole_drills LONG)

add_executable(lane_study study/lane_study.cpp)
target_link_libraries(lane_study PRIVATE fa_drill CLI11::CLI11)
