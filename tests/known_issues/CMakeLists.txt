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
known_issue(lan_loss_on_an_older_kernel 60)
known_issue(output_ahead_of_a_forgetful_cluster 3 framealign sim --explore 1 --seed 5001272 --blackouts --no-shrink --jobs 1)
known_issue(queue_through_handovers_unsyncs 3 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/queue_through_handovers_unsyncs.toml)
known_issue(start_on_a_tiny_link 5 framealign sim tests/scenarios/throttled-output-has-one-silent-link.toml --explore 20 --seed 1 --no-shrink --stop-at-first --jobs 1)
known_issue(site_is_slow_to_readmit 2 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/site_is_slow_to_readmit.toml)
known_issue(recorder_yields_to_a_foreign_queue 5 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/recorder_yields_to_a_foreign_queue.toml --explore 20 --seed 1 --no-shrink --stop-at-first --jobs 1)
known_issue(late_frames_blame_a_far_gateway 5 framealign sim --explore 1 --paths --seed 8320121 --no-shrink --jobs 1)
known_issue(every_disk_is_lost_after_a_seat_left 2 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/every_disk_is_lost_after_a_seat_left.toml)
known_issue(camera_opens_as_a_node_starts 1 framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/camera_opens_as_a_node_starts.toml)
