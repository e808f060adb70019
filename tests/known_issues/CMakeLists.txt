if(NOT CMAKE_BUILD_TYPE STREQUAL Release)
  return()
endif()

# An expected failure, which ctest runs only with `-C known_issues`. The other arguments are for a simulation; without
# them it is the script NAME.py. The longest start first.
function(known_issue name seconds)
  set(command /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}.py)
  if(ARGN)
    set(command nice -n 19 ${PROJECT_BINARY_DIR}/${ARGN})
  endif()
  add_test(NAME known_issues.${name} CONFIGURATIONS known_issues WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/expect_failure.py ${command})
  set_tests_properties(known_issues.${name} PROPERTIES LABELS known_issues SKIP_RETURN_CODE 77 COST ${seconds}
    ENVIRONMENT FRAMEALIGN_BUILD=${PROJECT_BINARY_DIR})
endfunction()

known_issue(failover_on_full_links 5 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/failover_on_full_links.toml --explore 12 --seed 1 --no-shrink --stop-at-first --jobs 1)
known_issue(far_narrow_link_withholds_frames 10 framealign sim tests/scenarios/far-narrow-link-through-other-faults.toml --explore 15 --seed 1 --no-shrink --stop-at-first --jobs 1)
known_issue(heavy_cameras_on_a_lossy_uplink 3 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/heavy_cameras_on_a_lossy_uplink.toml)
known_issue(join_on_a_tight_link 10 framealign sim tests/scenarios/output-joins-on-a-tight-link.toml --explore 60 --seed 1 --no-shrink --stop-at-first --jobs 1)
known_issue(lan_loss_on_an_older_kernel 60)
known_issue(lan_turns_far_and_lossy 3 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/lan_turns_far_and_lossy.toml)
known_issue(no_instant_picture_deep_in_a_gop 3 tests/show/show_tests --gtest_also_run_disabled_tests --gtest_filter=CompleteOutput.DISABLED_*)
known_issue(outage_on_a_tight_uplink 3 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/outage_on_a_tight_uplink.toml --explore 10 --seed 1 --no-shrink --stop-at-first --jobs 1)
known_issue(output_ahead_of_a_forgetful_cluster 3 framealign sim --explore 1 --seed 5001272 --blackouts --no-shrink --jobs 1)
known_issue(path_that_lengthens 3 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/path_that_lengthens.toml)
known_issue(priority_spreads_a_small_link 10 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/priority_spreads_a_small_link.toml --explore 30 --seed 1 --no-shrink --stop-at-first --jobs 1)
known_issue(queue_through_handovers_unsyncs 3 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/queue_through_handovers_unsyncs.toml)
known_issue(shallow_switch_sheds_cameras 3 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/shallow_switch_sheds_cameras.toml)
known_issue(small_link_freezes_kept_camera 10 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/small_link_freezes_kept_camera.toml --explore 60 --seed 1 --no-shrink --stop-at-first --jobs 1)
known_issue(start_on_a_tiny_link 5 framealign sim tests/scenarios/throttled-output-has-one-silent-link.toml --explore 20 --seed 1 --no-shrink --stop-at-first --jobs 1)
