function(add_each_subdirectory parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Makes this folder, with its subfolders, the static library fa_NAME. It depends on the other arguments.
function(framealign_part name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  add_library(fa_${name} STATIC ${sources})
  set_target_properties(fa_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(fa_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(fa_${name} PUBLIC ${ARGN})
endfunction()

# Makes this folder the module framealign_NAME, in the build's folder NAME, for another program to load. It exports only
# what exports.map lists, and brings no library that it does not use: OBS has a libsrt of its own.
function(framealign_plugin name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
  add_library(framealign_${name} MODULE ${sources})
  set_target_properties(framealign_${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/${name})
  target_link_libraries(framealign_${name} PRIVATE ${ARGN})
  target_link_options(framealign_${name} PRIVATE
    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map LINKER:--no-undefined LINKER:--as-needed)
  add_dependencies(plugins framealign_${name})
endfunction()

# Compiles the folder `page` into fa_NAME as the function NAME_page(), so that a program needs nothing beside itself.
function(framealign_page name)
  file(GLOB files CONFIGURE_DEPENDS page/*.html page/*.css page/*.js)
  list(APPEND files ${ARGN})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
  foreach(file IN LISTS files)
    file(READ ${file} content)
    get_filename_component(path ${file} NAME)
    string(APPEND entries "{\"/${path}\", R\"page_file(${content})page_file\"},\n")
  endforeach()
  configure_file(${PROJECT_SOURCE_DIR}/src/apps/web/page_files.cpp.in page_files.cpp @ONLY)
  target_sources(fa_${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_files.cpp)
endfunction()

# Makes this folder a GoogleTest program whose tests carry the CTest label NAME. With REAL_TIME, each gets two cores.
# With LONG they start first, even in a new folder, where CTest knows no times yet.
function(framealign_tests name)
  cmake_parse_arguments(tests "REAL_TIME;LONG" "" "" ${ARGN})
  if(tests_REAL_TIME)
    set(turn PROCESSORS 2 PROCESSOR_AFFINITY ON)
  elseif(tests_LONG)
    set(turn COST 200)
  endif()
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_tests PRIVATE GTest::gtest_main GTest::gmock checkout ${tests_UNPARSED_ARGUMENTS})
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name} ${turn})
endfunction()

# Makes each case in this folder's test_*.py a test with the CTest labels NAME and real_time, so that they can run side
# by side. A file whose cases share a setup is one test. They find the build in $FRAMEALIGN_BUILD.
function(framealign_python_tests name)
  file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scripts})
  set(runner ${PROJECT_SOURCE_DIR}/tests/support/with_diagnosis.py)
  foreach(script IN LISTS scripts)
    get_filename_component(stem ${script} NAME_WE)
    file(READ ${script} text)
    string(REGEX MATCHALL " def test[A-Za-z0-9_]*" cases "${text}")
    if(text MATCHES "def setUpClass" OR NOT cases)
      framealign_real_time_test(${name} ${name}.${stem} ${runner} ${script} -v)
      continue()
    endif()
    list(TRANSFORM cases REPLACE " def " "")
    list(REMOVE_DUPLICATES cases)
    foreach(case IN LISTS cases)
      framealign_real_time_test(${name} ${name}.${stem}.${case} ${runner} ${script} -v -k *.${case})
    endforeach()
  endforeach()
endfunction()

# The other arguments are Python's.
function(framealign_real_time_test label test)
  add_test(NAME ${test} COMMAND /usr/bin/python3 -B ${ARGN})
  set_tests_properties(${test} PROPERTIES LABELS "${label};real_time" ENVIRONMENT
    "FRAMEALIGN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support:${PROJECT_BINARY_DIR}/python")
  framealign_own_cores(2 "^${test}$")
endfunction()

# Gives this folder's tests whose names match PATTERN that many cores each, or all that there are. Those with the most
# start first, since smaller ones would never leave them room. Among equals, LONG ones do.
function(framealign_own_cores cores pattern)
  get_property(tests DIRECTORY PROPERTY TESTS)
  list(FILTER tests INCLUDE REGEX ${pattern})
  set(cost ${cores})
  if(LONG IN_LIST ARGN)
    set(cost ${cores}.5)
  endif()
  set_tests_properties(${tests} PROPERTIES PROCESSORS ${cores} PROCESSOR_AFFINITY ON COST ${cost})
endfunction()
