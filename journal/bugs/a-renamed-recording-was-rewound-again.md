# A renamed recording was rewound again

**Found by** a model that tested the operator's tools.

**How it showed.** A recording with `rewind_s` was given a camera, and then renamed. It went on, but `finish` waited for a hold of its name that had ended.

**Cause.** The gateway applied `rewind_s` to each hold that it registered. The added camera's file could not be given that past, so the recorder left it in an ended hold. Turning a recording off and on again asked for the same.

**Fix.** A rewind stops where the folder goes on: at the rename, or at the end of the recording that is turned on again.

**Test.** `HeldShow.OnlyANewRecordingIsRewound`, and the tester's script on real processes.

**Tried.** Going by the nodes' last word alone. A gateway reads its own word back, and then rewound at the second reading, so it now remembers that time.

**Cost.** None. A gateway that restarts before the renamed recorder has spoken still asks for the rewind, which errs toward waiting.
