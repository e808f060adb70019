framealign_tests(status fa_status fa_node fa_world nlohmann_json::nlohmann_json PkgConfig::HTTPLIB)
