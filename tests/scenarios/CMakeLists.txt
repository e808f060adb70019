# Most files here once broke a promise. The first line says how, or what the file guards.
file(GLOB scenarios CONFIGURE_DEPENDS *.toml)
foreach(scenario IN LISTS scenarios)
  get_filename_component(name ${scenario} NAME_WE)
  add_test(NAME scenario.${name} COMMAND framealign sim ${scenario})
  set_tests_properties(scenario.${name} PROPERTIES LABELS scenarios)
endforeach()
# The checker does not judge the reasons of a recorder that stays cut off, so this reads them.
add_test(NAME scenario.plain_recorder_never_says_missed
         COMMAND sh -c [[rm -rf "$2" && "$0" sim "$1" --record "$2" && cd "$2" && grep closed output-0.csv && ! grep missed output-0.csv]]
                 $<TARGET_FILE:framealign> ${CMAKE_CURRENT_SOURCE_DIR}/plain-recorder-is-cut-off-during-a-restart.toml plain-recorder-rows)
set_tests_properties(scenario.plain_recorder_never_says_missed PROPERTIES LABELS scenarios)
# Two folders may share a few seconds. Here they once shared 2,097 frames, which is all since the machine went silent.
add_test(NAME scenario.emptied_folder_repeats_little
         COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/show-empties-a-folder-beside-a-silent-machine.toml)
set_tests_properties(scenario.emptied_folder_repeats_little PROPERTIES LABELS scenarios
                     FAIL_REGULAR_EXPRESSION "frame_in_two_folders +([3-9][0-9][0-9]|[0-9][0-9][0-9][0-9])")
# The checker does not know when a frame reached a node.
add_test(NAME scenario.frames-wait-for-nodes-that-have-no-time
         COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/sweeps/frames-wait-for-nodes-that-have-no-time.toml)
set_tests_properties(scenario.frames-wait-for-nodes-that-have-no-time PROPERTIES LABELS scenarios
                     FAIL_REGULAR_EXPRESSION "slow_output")
# The checker lets a user repeat a command that has failed.
add_test(NAME scenario.stopped_recorder_need_not_be_repeated
         COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/stopped-recorder-waits-for-a-paused-machine.toml --log info)
set_tests_properties(scenario.stopped_recorder_need_not_be_repeated PROPERTIES LABELS scenarios
                     FAIL_REGULAR_EXPRESSION "exits: the files")
add_test(NAME scenario.small-link-of-a-high-priority
         COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/sweeps/small-link-of-a-high-priority.toml --explore 30 --seed 1 --jobs 1 --no-shrink)
set_tests_properties(scenario.small-link-of-a-high-priority PROPERTIES LABELS explore)
add_test(NAME scenario.cameras-are-added-on-starved-links
         COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/camera-is-added-on-a-starved-link.toml --explore 20 --seed 1 --jobs 1 --no-shrink)
set_tests_properties(scenario.cameras-are-added-on-starved-links PROPERTIES LABELS explore)
add_test(NAME scenario.node-dies-while-replays-catch-up.2
         COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/node-dies-while-replays-catch-up.toml --seed 2)
set_tests_properties(scenario.node-dies-while-replays-catch-up.2 PROPERTIES LABELS scenarios)
add_test(NAME explore.recorder-yields-to-a-foreign-queue
         COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/sweeps/recorder-yields-to-a-foreign-queue.toml --explore 20 --seed 1 --jobs 1 --no-shrink)
set_tests_properties(explore.recorder-yields-to-a-foreign-queue PROPERTIES LABELS explore)
# Only exploring limits a show's events.
add_test(NAME scenario.automatic-delay-does-not-spin
         COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/sweeps/automatic-delay-does-not-spin.toml --explore 1 --jobs 1 --no-shrink)
set_tests_properties(scenario.automatic-delay-does-not-spin PROPERTIES LABELS explore)
foreach(name gateways network-is-cut rack-loses-power)
  add_test(NAME scenario.${name} COMMAND framealign sim ${PROJECT_SOURCE_DIR}/scenarios/failures/${name}.toml)
  set_tests_properties(scenario.${name} PROPERTIES LABELS scenarios)
endforeach()

foreach(name distant-cameras distant-output distant-output-joins half-second-outages lossy-lan-failover
             distant-cameras-on-a-tight-link distant-output-on-a-tight-link distant-output-with-heavy-loss
             lossy-nodes-low-delay radio-links rough-paths small-switch-buffer)
  add_test(NAME scenario.${name} COMMAND framealign sim ${PROJECT_SOURCE_DIR}/scenarios/paths/${name}.toml)
  set_tests_properties(scenario.${name} PROPERTIES LABELS scenarios)
endforeach()

# The checker would excuse the frames that these once lost.
foreach(run three-lanes-share-a-far-uplink.3 three-lanes-share-a-far-uplink.11 heavy-cameras-fail-over-far-away.1
            heavy-cameras-fail-over-far-away.6 heavy-cameras-fail-over-on-a-lossy-path.1)
  string(REGEX MATCH "(.*)\\.(.*)" run ${run})
  add_test(NAME scenario.${run}
           COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/${CMAKE_MATCH_1}.toml --seed ${CMAKE_MATCH_2})
  set_tests_properties(scenario.${run} PROPERTIES LABELS scenarios FAIL_REGULAR_EXPRESSION "DID NOT ARRIVE")
endforeach()

# Each of these failed with some of its first seeds.
foreach(name output-joins-on-a-tight-link outage-on-a-tight-uplink priority-spreads-a-small-link
             small-link-keeps-what-fits)
  add_test(NAME explore.${name}
           COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/${name}.toml --explore 60 --seed 1 --jobs 1 --no-shrink)
  set_tests_properties(explore.${name} PROPERTIES LABELS explore)
endforeach()

# The drawn shows' encoders all state that their PTS is a clock, which is not the libraries' default.
add_test(NAME explore.steady-encoders-state-no-clock
         COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/steady-encoders-state-no-clock.toml --explore 60 --seed 1 --jobs 1 --no-shrink)
set_tests_properties(explore.steady-encoders-state-no-clock PROPERTIES LABELS explore)
add_test(NAME scenario.unsteady-encoders-state-no-clock.10
         COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/unsteady-encoders-state-no-clock.toml --seed 10)
set_tests_properties(scenario.unsteady-encoders-state-no-clock.10 PROPERTIES LABELS scenarios)

# Draws the shows of the seeds 1 to COUNT, ten to a test, so that no long test is left running alone at the end.
function(explore name count)
  foreach(first RANGE 1 ${count} 10)
    add_test(NAME explore.${name}_from_${first}
             COMMAND framealign sim --explore 10 --seed ${first} --jobs 1 --no-shrink ${ARGN})
    set_tests_properties(explore.${name}_from_${first} PROPERTIES LABELS explore COST 100)
  endforeach()
endfunction()
explore(plain 300)
explore(edges 60 --edges)
explore(recordings 60 --recordings)
explore(show_file 40 --recordings --show-file)
explore(racks 20 --racks)
explore(buildings 10 --buildings)
explore(networks 30 --networks)

# scripts/planted-bugs needs a build of its own. This only checks that its patches still fit the sources.
file(GLOB patches CONFIGURE_DEPENDS ../planted/*.patch)
foreach(patch IN LISTS patches)
  get_filename_component(name ${patch} NAME_WE)
  add_test(NAME planted.${name}_fits COMMAND patch --dry-run --forward --batch -p1 -d ${PROJECT_SOURCE_DIR} -i ${patch})
  set_tests_properties(planted.${name}_fits PROPERTIES LABELS explore)
endforeach()

# With these seeds, the link has stopped bringing any proof of its own fault by the time that the camera is added.
foreach(seed 8 13 65 532 3000982 3000997)
  add_test(NAME scenario.camera-is-added-on-a-starved-link.${seed}
           COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/camera-is-added-on-a-starved-link.toml --seed ${seed})
  set_tests_properties(scenario.camera-is-added-on-a-starved-link.${seed} PROPERTIES LABELS scenarios)
endforeach()

foreach(name intra sound)
  add_test(NAME scenario.one-frame-${name} COMMAND framealign sim ${PROJECT_SOURCE_DIR}/scenarios/one-frame/${name}.toml)
  set_tests_properties(scenario.one-frame-${name} PROPERTIES LABELS scenarios FAIL_REGULAR_EXPRESSION "DID NOT ARRIVE")
endforeach()
add_test(NAME scenario.short-delay-has-no-room-for-both-holders
         COMMAND framealign sim ${CMAKE_CURRENT_SOURCE_DIR}/sweeps/short-delay-has-no-room-for-both-holders.toml)
set_tests_properties(scenario.short-delay-has-no-room-for-both-holders PROPERTIES LABELS scenarios
                     FAIL_REGULAR_EXPRESSION "both_holders_chosen|DID NOT ARRIVE")
