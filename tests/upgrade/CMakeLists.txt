# A made-up later release. Once its protocol is committed, a node follows its Welcome with a message that this release
# would refuse.
function(copy_with_change source before after)
  set(original ${PROJECT_SOURCE_DIR}/src/${source})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${original})
  file(READ ${original} text)
  string(REPLACE "${before}" "${after}" changed "${text}")
  if(changed STREQUAL text)
    message(FATAL_ERROR "${source} no longer has `${before}`; update ${CMAKE_CURRENT_LIST_FILE}")
  endif()
  get_filename_component(name ${source} NAME)
  file(CONFIGURE OUTPUT ${name} CONTENT "@changed@" @ONLY)
  target_sources(later_release PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${name})
endfunction()

add_executable(later_release release.cpp $<TARGET_OBJECTS:framealign>)
target_link_libraries(later_release PRIVATE $<TARGET_PROPERTY:framealign,LINK_LIBRARIES>)
copy_with_change(node/server/node.cpp "wire::send(link, welcome(hello));"
  "wire::send(link, welcome(hello)); if (protocol() == 4 && hello.agreed_version() == 4 && hello.purpose != Purpose::control) link.send(15, {}, {});")
copy_with_change(cluster/links/node_link.cpp "result = handle(message);"
  "if (message.type == 15) { host_.log(Severity::warning, \"a message of protocol 4\"); } else { result = handle(message); }")

framealign_python_tests(upgrade)
framealign_own_cores(2 "^upgrade" LONG)
framealign_sanitize_library_python()
