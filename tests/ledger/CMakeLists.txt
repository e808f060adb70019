framealign_tests(ledger fa_ledger fa_node fa_agent fa_complete fa_copier fa_world)
target_sources(ledger_tests PRIVATE ../show/rig.cpp ../show/encoder.cpp)
