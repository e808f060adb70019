framealign_tests(status fa_status nlohmann_json::nlohmann_json PkgConfig::HTTPLIB)
