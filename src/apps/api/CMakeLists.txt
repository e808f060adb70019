# libframealign.so, which exports the C interface and nothing else.
add_library(framealign_shared SHARED failure.cpp publish.cpp subscribe.cpp)
add_library(framealign::framealign ALIAS framealign_shared)
set_target_properties(framealign_shared PROPERTIES
  OUTPUT_NAME framealign EXPORT_NAME framealign VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
target_include_directories(framealign_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_features(framealign_shared INTERFACE cxx_std_20)
target_link_libraries(framealign_shared PRIVATE fa_client fa_settings)
target_link_options(framealign_shared PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map LINKER:--no-undefined)

add_dependencies(programs framealign_shared)

# The Python package works from the build folder too: PYTHONPATH=build/python
set(package ${PROJECT_BINARY_DIR}/python/framealign)
file(MAKE_DIRECTORY ${package})
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/bindings/python/framealign
  ${PROJECT_SOURCE_DIR}/bindings/python/framealign/*.py*)
foreach(module IN LISTS modules)
  file(CREATE_LINK ${PROJECT_SOURCE_DIR}/bindings/python/framealign/${module} ${package}/${module} SYMBOLIC)
endforeach()
file(CREATE_LINK ../../lib/libframealign.so ${package}/libframealign.so SYMBOLIC)
