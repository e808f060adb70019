find_package(nlohmann_json REQUIRED GLOBAL)
framealign_part(client fa_io fa_complete nlohmann_json::nlohmann_json)
