pkg_check_modules(GSTREAMER REQUIRED IMPORTED_TARGET GLOBAL gstreamer-base-1.0 gstreamer-video-1.0 gstreamer-audio-1.0)
framealign_plugin(gstreamer fa_receiver fa_sender fa_settings PkgConfig::GSTREAMER)
set_target_properties(framealign_gstreamer PROPERTIES OUTPUT_NAME gstframealign)
target_compile_definitions(framealign_gstreamer PRIVATE PACKAGE="framealign" FRAMEALIGN_VERSION="${PROJECT_VERSION}")
