add_executable(made_up_site made_up_site.cpp)
target_include_directories(made_up_site PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(made_up_site PRIVATE fa_status)
framealign_python_tests(page)

# The browser decodes a wall of pictures.
framealign_own_cores(4 "^page.test_multiview" LONG)

framealign_sanitize_library_python()
