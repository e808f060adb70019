framealign_tests(switcher fa_receiver fa_sender)
target_sources(switcher_tests PRIVATE ../media/made_streams.cpp)

add_library(mix_reader STATIC probes/mix_reader.cpp)
target_include_directories(mix_reader PUBLIC ${PROJECT_SOURCE_DIR}/tests)
add_executable(gstreamer_probe probes/gstreamer_probe.cpp)
target_link_libraries(gstreamer_probe PRIVATE mix_reader PkgConfig::GSTREAMER)
if(TARGET framealign_obs)
  add_library(obs_probe MODULE probes/obs_probe.cpp)
  target_link_libraries(obs_probe PRIVATE mix_reader PkgConfig::LIBOBS)
endif()

framealign_python_tests(switcher)
# OBS draws with the CPU here.
framealign_own_cores(6 "^switcher.test_switchers" LONG)
framealign_own_cores(4 "^switcher.test_(cuts|rough|late_references)" LONG)
