find_package(nlohmann_json REQUIRED GLOBAL)
framealign_part(control fa_web fa_media_out fa_tape nlohmann_json::nlohmann_json)
