framealign_tests(verdicts fa_verdicts fa_copier fa_show fa_node fa_agent fa_plain fa_sim fa_world)
target_sources(verdicts_tests PRIVATE ../show/rig.cpp)
