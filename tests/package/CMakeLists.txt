if(NOT CMAKE_BUILD_TYPE STREQUAL Sanitize)
  framealign_python_tests(package)
endif()
