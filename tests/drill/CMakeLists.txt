framealign_tests(drill fa_drill)

framealign_real_time_test(drill whole_drills ${CMAKE_CURRENT_SOURCE_DIR}/drill_test.py $<TARGET_FILE:framealign>)
set_tests_properties(whole_drills PROPERTIES PROCESSORS 4 COST 3 TIMEOUT 600)

add_executable(lane_study study/lane_study.cpp)
target_link_libraries(lane_study PRIVATE fa_drill CLI11::CLI11)
