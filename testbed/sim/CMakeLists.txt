find_package(nlohmann_json REQUIRED GLOBAL)
framealign_part(sim fa_world fa_io fa_director fa_node fa_agent fa_complete fa_copier fa_verdicts nlohmann_json::nlohmann_json fa_relay
  fa_media_out fa_show)
