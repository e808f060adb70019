framealign_python_tests(operations)

# Python can load a sanitized library only if the runtime came first, and it never frees all of its own memory.
if(CMAKE_BUILD_TYPE STREQUAL Sanitize)
  get_property(tests DIRECTORY PROPERTY TESTS)
  set_property(TEST ${tests} APPEND PROPERTY ENVIRONMENT
    "LD_PRELOAD=${SANITIZER_RUNTIME} libstdc++.so.6" ASAN_OPTIONS=detect_leaks=0)
endif()
