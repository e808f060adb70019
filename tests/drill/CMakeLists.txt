framealign_tests(drill fa_drill)

add_test(NAME whole_drills COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/drill_test.py $<TARGET_FILE:framealign>)
set_tests_properties(whole_drills PROPERTIES LABELS drill RUN_SERIAL ON TIMEOUT 600)
