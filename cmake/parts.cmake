function(add_each_subdirectory parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Makes this folder the static library fa_NAME. The other arguments are what it depends on.
function(framealign_part name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
  add_library(fa_${name} STATIC ${sources})
  set_target_properties(fa_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(fa_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(fa_${name} PUBLIC ${ARGN})
endfunction()

# Compiles the folder `page` into fa_NAME as the function NAME_page(), so that a program needs nothing beside itself.
function(framealign_page name)
  file(GLOB files CONFIGURE_DEPENDS page/*.html page/*.css page/*.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
  foreach(file IN LISTS files)
    file(READ ${file} content)
    get_filename_component(path ${file} NAME)
    string(APPEND entries "{\"/${path}\", R\"page_file(${content})page_file\"},\n")
  endforeach()
  configure_file(${PROJECT_SOURCE_DIR}/src/apps/web/page_files.cpp.in page_files.cpp @ONLY)
  target_sources(fa_${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_files.cpp)
endfunction()

# Makes this folder a GoogleTest program whose tests carry the CTest label NAME.
function(framealign_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_tests PRIVATE GTest::gtest_main GTest::gmock ${ARGN})
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name})
endfunction()

# Makes each test_*.py of this folder a test with the CTest labels NAME and real_time.
# They find the build in $FRAMEALIGN_BUILD.
function(framealign_python_tests name)
  file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
  foreach(script IN LISTS scripts)
    get_filename_component(stem ${script} NAME_WE)
    add_test(NAME ${name}.${stem} COMMAND /usr/bin/python3 -B ${script} -v)
    set_tests_properties(${name}.${stem} PROPERTIES LABELS "${name};real_time" ENVIRONMENT
      "FRAMEALIGN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support:${PROJECT_BINARY_DIR}/python")
  endforeach()
endfunction()
