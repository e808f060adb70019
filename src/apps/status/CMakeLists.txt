find_package(nlohmann_json REQUIRED GLOBAL)
find_library(HTTP_PARSER http_parser REQUIRED)
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
framealign_part(status fa_io fa_cluster)
target_link_libraries(fa_status PRIVATE nlohmann_json::nlohmann_json ${HTTP_PARSER} PkgConfig::PROMETHEUS)

# The page's files are compiled in, so a node needs nothing beside its program.
file(READ page/index.html PAGE_HTML)
file(READ page/page.css PAGE_CSS)
file(READ page/page.js PAGE_JS)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/index.html page/page.css page/page.js)
configure_file(page_files.cpp.in page_files.cpp @ONLY)
target_sources(fa_status PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_files.cpp)
