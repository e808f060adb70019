add_executable(made_up_site made_up_site.cpp)
target_include_directories(made_up_site PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(made_up_site PRIVATE fa_status)
framealign_python_tests(page)

# It floods the rings, which would disturb other tests' encoders.
get_property(floods DIRECTORY PROPERTY TESTS)
list(FILTER floods INCLUDE REGEX "^page.test_multiview_history")
set_tests_properties(${floods} PROPERTIES RUN_SERIAL ON)

# As in ../operations, but only for the Python that loads the library, since Chromium must not get the runtime.
if(CMAKE_BUILD_TYPE STREQUAL Sanitize)
  get_property(tests DIRECTORY PROPERTY TESTS)
  set_property(TEST ${tests} APPEND PROPERTY ENVIRONMENT
    "LIBRARY_ENVIRONMENT=LD_PRELOAD=libasan.so.8:libstdc++.so.6 ASAN_OPTIONS=detect_leaks=0")
endif()
