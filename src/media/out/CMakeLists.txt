find_package(nlohmann_json REQUIRED GLOBAL)
framealign_part(media_out fa_media_common fa_archive fa_objects nlohmann_json::nlohmann_json fa_beat)
