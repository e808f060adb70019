# This folder also builds alone, against an installed framealign: cmake -S examples -B build-examples
cmake_minimum_required(VERSION 3.25)
project(framealign_examples LANGUAGES C CXX)
if(NOT TARGET framealign::framealign)
  find_package(framealign REQUIRED)
endif()

foreach(example publish.c publish.cpp subscribe.c subscribe.cpp)
  string(REPLACE . _ program ${example})
  add_executable(${program} ${example})
  target_link_libraries(${program} PRIVATE framealign::framealign)
endforeach()
