# A recording that moved to another machine left a hole

**Found by** a model that tested the operator's tools.

**How it showed.** The old machine's gateway was reloaded 12 s before the new one's. That time was in neither folder, and `finish` said safe.

**Cause.** A running recording passed nothing on, since it goes on until its heirs have begun. But a gateway waits only for its own heirs.

**Fix.** The old gateway registers the hold of each new heir on another machine, from its own reload on. The old recording goes on until the nodes have stored that, and the heir starts from there.

**Test.** `HeldShow.ARunningOneIsHeldForItsNewMachineFromWhenTheOldOneHearsOfTheMove`, and the tester's script on real processes.

**Also considered.** Letting the old one run until the heir has begun, which would keep a machine recording that the operator is about to switch off.

**Cost.** The nodes keep the show for the heir until its gateway has the file. A recording elsewhere that already runs gets an added camera only from its own reload, as any does.

**Still open.** If the new `to` is changed before its machine first reads the file, and the old gateway never reads that change, nobody withdraws the first hold. Its time is truly in no folder, so `finish` rightly waits, and says so (`Finish.TellsARecordingThatNeverBeganFromItsRunningNamesake`). But the nodes keep the later show too, until it is given up. The old bug lost those frames unseen, so the fix stays.
