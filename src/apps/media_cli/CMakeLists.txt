# A program of its own, which `framealign` runs for these subcommands, so that nodes never load libavformat.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(framealign-media ../cli/main.cpp ${sources})
set_target_properties(framealign-media PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(framealign-media PRIVATE
  fa_cli fa_media_in fa_media_out fa_media_project fa_media_router fa_multiview fa_scenario fa_show)
add_dependencies(programs framealign-media)
