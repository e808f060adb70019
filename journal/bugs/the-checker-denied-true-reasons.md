# The checker denied four true answers of live outputs

| Seed | Verdict | What was true | The rule now |
| --- | --- | --- | --- |
| 97100189, 97600414, 3146 | `unsynced` with nothing wrong | The conductor was behind a standing queue or in the other building, and the agents' logs say that their clocks had not locked | That reason is accepted, and such frames need no late mark. They are still owed, so these shows have rows among the withheld frames. |
| 121400239 | The same | The only arbiter had been drained, and a building was then lost, so there was no conductor | Losing one of the last two racks leaves no majority |
| 120000223, 120100222 | `missed` for a stopped program | One output was cut off for good, and heard no store. The other had seen no frame of the run, which began in its machine's cut. | `slow_output` is not demanded there |
| 97600493 | `missing` | The frame took ten minutes to be saved, and was named just after | A live output's time to name a frame counts from its saving. At a run's end every frame must still have its gap. |
