find_package(nlohmann_json REQUIRED GLOBAL)
framealign_part(client fa_io fa_barrier nlohmann_json::nlohmann_json)
