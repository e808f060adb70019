# Runs that were forgotten left no mark

A complete output remembers its last 32 finished runs of a camera, and a manifest lists a machine's last 1,024. Models that tested the core and the libraries passed both limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A take from a machine that had been cut off was neither given nor named, if 32 later takes had come first | One time stood for the forgotten runs of all machines | The cursor keeps that time for each machine, since each lists its own runs in order |
| Takes that had been handed over were named as `expired`, 30 times a second for ever | A run that was in no manifest and no ring had no date, so it seemed new whenever it was forgotten | The reader dates it by the last entry that it saw |
| Takes that expired while a recorder was away got no gap, and `finish` said safe | Nothing read the manifest's note that it had left runs out | If unlisted time was both unread and overwritten, the output gives an `expired` gap of run 0, and its hold reports a loss |

Times are kept by machine and not by agent process, so that restarts do not grow the cursor. Past 64 machines, the rest share one.

`tests/ledger/forgetting_test.cpp` tests all three.

Cursors gained three appended fields, and about 8 bytes for each run. A manifest does not say which cameras its unlisted runs had, so an idle camera that the machine could have begun gets the gap of run 0 too.
