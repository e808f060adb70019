find_package(nlohmann_json REQUIRED GLOBAL)
framealign_part(multiview fa_status fa_media_out nlohmann_json::nlohmann_json)
framealign_page(multiview)
