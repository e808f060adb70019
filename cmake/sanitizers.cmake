# The build types Sanitize, Fuzz and Threads. All are for Clang, whose checked code is quicker than GCC's (journal/ci-time.md).
# It warns of a deprecated call inside GCC 12's std::stable_sort.
set(checks "-g1 -D_GLIBCXX_ASSERTIONS -fsanitize=address,undefined -fno-sanitize-recover=all \
  -Wno-deprecated-declarations")
foreach(language C CXX)
  set(CMAKE_${language}_FLAGS_SANITIZE "-O2 ${checks}")
  set(CMAKE_${language}_FLAGS_FUZZ "-O1 ${checks} -fsanitize=fuzzer-no-link")
  set(CMAKE_${language}_FLAGS_THREADS "-O1 -g1 -fsanitize=thread -Wno-deprecated-declarations")
endforeach()

# The library and the plugins are loaded by programs that have no runtime of their own, so all share one.
if(CMAKE_BUILD_TYPE STREQUAL Sanitize)
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libclang_rt.asan-${CMAKE_SYSTEM_PROCESSOR}.so
    OUTPUT_VARIABLE SANITIZER_RUNTIME OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  get_filename_component(runtime_folder ${SANITIZER_RUNTIME} DIRECTORY)
  add_link_options(-shared-libsan LINKER:-rpath,${runtime_folder})
endif()

# Preloads the sanitizer's runtime into only the Python that loads the library, since stock programs must not get it.
function(framealign_sanitize_library_python)
  if(CMAKE_BUILD_TYPE STREQUAL Sanitize)
    get_property(tests DIRECTORY PROPERTY TESTS)
    set_property(TEST ${tests} APPEND PROPERTY ENVIRONMENT
      "LIBRARY_ENVIRONMENT=LD_PRELOAD=${SANITIZER_RUNTIME}:libstdc++.so.6 ASAN_OPTIONS=detect_leaks=0")
  endif()
endfunction()
