add_executable(made_up_site made_up_site.cpp)
target_include_directories(made_up_site PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(made_up_site PRIVATE fa_status)
framealign_python_tests(page)

# It is long, so it starts as soon as the tests of encoders have.
set_tests_properties(page.test_multiview PROPERTIES PROCESSORS 4 COST 1.5)
# It floods the rings, which would disturb other tests' encoders.
get_property(floods DIRECTORY PROPERTY TESTS)
list(FILTER floods INCLUDE REGEX "^page.test_multiview_history")
set_tests_properties(${floods} PROPERTIES RUN_SERIAL ON)

framealign_sanitize_library_python()
