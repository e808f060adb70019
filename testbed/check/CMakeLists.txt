find_package(nlohmann_json REQUIRED GLOBAL)
framealign_part(check fa_scenario fa_plain nlohmann_json::nlohmann_json)
