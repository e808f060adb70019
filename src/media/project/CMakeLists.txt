find_package(nlohmann_json REQUIRED GLOBAL)
framealign_part(media_project fa_media_out nlohmann_json::nlohmann_json)
