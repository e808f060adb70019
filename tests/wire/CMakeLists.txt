find_package(rapidcheck REQUIRED)
framealign_tests(wire fa_barrier rapidcheck)
