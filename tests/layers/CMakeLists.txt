add_test(NAME layers.folders_include_only_those_below_them
         COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_layers.py)
set_tests_properties(layers.folders_include_only_those_below_them PROPERTIES LABELS layers)
