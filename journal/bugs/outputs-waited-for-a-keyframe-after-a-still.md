# After a silent still, only a running recording went on without a keyframe

## Found by
A model that tested the fix for [silent stills](a-silent-still-cost-the-rest-of-its-gop.md).

## How it showed
A take or a clip that began in a still of 12 s, or just after it, lacked the pictures up to the next keyframe. So did every live output.

## Cause
Only the files' decode order knew that a run with no keyframe goes on from the last. The store looked for a keyframe in one run, and the barrier and the lead-ins forgot all at a run's end.

## Fix
All of them follow it now. The barrier does so only if the run before ended with every frame given, and it knows of no run between.

## Test
`test_every_output_goes_on_after_a_still_with_no_keyframe`, `CameraRelease.ARunWithNoKeyframeGoesOnFromTheLastOnlyIfTheDecoderHadAllOfThat`, `LogIndex.TheKeyframeOfRunsThatGoOnAfterStillsIsInAnEarlierRun`, `DecodeOrder.ALeadInLeadsToARunWithNoKeyframeAndToNoOther` and `LeadIns.AreKeptForARunThatGoesOnAfterASilentStill`.

## What was tried
Mending the files alone cured the take but not the clip, whose lead-in the barrier ended at the first run's end. A header has no room to name the run that it follows.

## Cost
A live output that joins after the run has ended still waits for a keyframe.
