# Only this plugin needs OBS. Without libobs-dev it is left out, and its tests fail.
pkg_check_modules(LIBOBS IMPORTED_TARGET GLOBAL libobs)
if(LIBOBS_FOUND)
  framealign_plugin(obs fa_receiver fa_settings PkgConfig::LIBOBS)
  set_target_properties(framealign_obs PROPERTIES PREFIX "" OUTPUT_NAME obs-framealign)
endif()
