add_library(clock_trials STATIC study/conditions.cpp study/network.cpp study/trial.cpp)
target_link_libraries(clock_trials PUBLIC fa_clock fa_scenario)
target_include_directories(clock_trials PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(clock_study study/main.cpp)
target_link_libraries(clock_study PRIVATE clock_trials Threads::Threads)

framealign_tests(clock clock_trials fa_world)
