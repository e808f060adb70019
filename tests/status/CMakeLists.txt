pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)  # as a client that shares no code with the server
framealign_tests(status fa_status fa_node fa_world nlohmann_json::nlohmann_json PkgConfig::HTTPLIB)
