find_package(CLI11 REQUIRED GLOBAL)

# A program is this library, main.cpp, and the files that define its subcommands.
add_library(fa_cli STATIC cluster_options.cpp reload.cpp subcommand.cpp)
target_link_libraries(fa_cli PUBLIC fa_settings fa_wire CLI11::CLI11)

file(GLOB subcommands CONFIGURE_DEPENDS *_command.cpp)
add_executable(framealign main.cpp spool_files.cpp ${subcommands})
set_target_properties(framealign PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(framealign PRIVATE
  fa_check
  fa_cli
  fa_agent
  fa_client
  fa_gateway
  fa_node
  fa_relay
  fa_drill
  fa_explore
  fa_show
  fa_status
  fa_verdicts
)

add_dependencies(programs framealign)
