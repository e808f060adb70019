find_package(nlohmann_json REQUIRED GLOBAL)
framealign_part(multiview fa_status fa_control nlohmann_json::nlohmann_json)
framealign_page(multiview ${PROJECT_SOURCE_DIR}/docs/openapi.yaml)
