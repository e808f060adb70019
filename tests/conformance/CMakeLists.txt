function(conformance_test name)
  add_test(NAME conformance.${name} COMMAND /usr/bin/python3 -B -m ${ARGN} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(conformance.${name} PROPERTIES LABELS conformance)
endfunction()

conformance_test(planted_faults tests.conformance.test_planted_faults -v)
conformance_test(short tests.conformance.suite short --seed 1 --program ${PROJECT_BINARY_DIR}/framealign)
set_tests_properties(conformance.short PROPERTIES LABELS "conformance;real_time" SKIP_RETURN_CODE 3)
framealign_own_cores(8 conformance.short LONG)
