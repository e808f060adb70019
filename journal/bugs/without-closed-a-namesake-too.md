# `finish --without` closed a namesake too

**Found by** a model that tested the operator's tools.

**How it showed.** A recording had moved from a dead machine to a spare, whose gateway was stopped. `finish --without iso` closed both holds, and said safe.

**Cause.** Holds were matched by name alone, and a recording keeps its name in each folder and on each machine.

**Fix.** If a name also stands for a stopped recording that is open or lacks frames, it does not give up the latest one. That is the one that runs, or else the one that has come furthest. `finish` prints the id that does. An inquiry remembers whom it has spared, since it may close the others early.

**Test.** `Finish.ANameGivesUpTheEarlierRecordingsThatHaveItAndNotTheLatest` and the one after it, and the tester's script on real processes.

**Also considered.** Refusing a name that is ambiguous, which would make the usual case, a dead machine beside a running spare, take an id.

**Cost.** Giving up two recordings of one name takes the name and an id. Outputs of the libraries still all go by their name.
