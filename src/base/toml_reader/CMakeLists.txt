find_package(tomlplusplus REQUIRED GLOBAL)
framealign_part(toml_reader fa_core tomlplusplus::tomlplusplus)
