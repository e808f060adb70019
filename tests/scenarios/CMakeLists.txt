# Most files here once broke a promise. The first line says how, or what the file guards.
file(GLOB scenarios CONFIGURE_DEPENDS *.toml)
foreach(scenario IN LISTS scenarios)
  get_filename_component(name ${scenario} NAME_WE)
  add_test(NAME scenario.${name} COMMAND framealign sim ${scenario})
  set_tests_properties(scenario.${name} PROPERTIES LABELS scenarios)
endforeach()
