# A file's pictures moved when the nodes forgot their time of day

## Found by
A model that tested an upgrade from c8317ca with a recording that had been killed.

## How it showed
The pictures that the new build added were up to 964 ms early, and 773 ms when that was repeated. The rest of their GOP lay one tick apart, and the next file's timecode was 4.9 s early.

## Cause
A picture's place in a file came from asking the cluster for its time of day. That answer never changes while some node remembers it. But c8317ca kept none on disk, and wiped nodes have none either, so the answer became a guess.
The first guesses, a file whose first write held one picture and an edit list of the old format, were both wrong.

## Fix
A file keeps the time of day that it gave its last keyframe, and counts on from there for as long as the nodes do not remember that era. After a restart it finds that time from its last picture, so no format changed.
If a node comes back with another answer, the file ends at the next keyframe, as at any step of the time of day.
Ending the file in both cases is simpler, but the next file would have the guess, though this one knows better.

The idea and the tests come from [the work that was set aside](../work-that-was-set-aside.md). The writer had changed since, so the fix was written again.

## Test
`CameraFileWriter.AFileKeepsItsTimeOfDayWhenTheNodesForgetIt` and `AFileThatBeganByAGuessEndsWhenANodeBringsTheTimeOfDayBack`. Both failed before.

## A regression
The first version made the stored tick that of the last picture to be shown. Releases before it stored that of the last to be decoded, so the fix's tester saw their files with B-frames slip after a wipe.
The stored tick now keeps its old meaning, and the next picture tells where the bundle ended. `ItRecallsThatTimeWhereverInABundleItStopped` covers that. A drop just there can still cost up to a bundle's length.

## Cost and limits
After a restart the file recalls its time only if its next frame is on the beat and within 5 s of the last. Otherwise a jump between two forgotten eras could pass for time that had gone by.
