find_package(spdlog REQUIRED GLOBAL)
framealign_part(settings fa_io fa_toml_reader spdlog::spdlog)
