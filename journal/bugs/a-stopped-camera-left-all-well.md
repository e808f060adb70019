# The page said "All is well" while a switcher's camera was stopped

## Found by
A model that tested the status page.

## Cause
A camera that ended on purpose was never a problem, so that the time between two takes would be no event. But whoever stops an encoder may not know who is watching it, and the manual already said that a camera is missing if an output expects it.

## Fix
It is a warning that names the live outputs, and its event has their freezes. Recorders do not count, since they lose nothing.

## Test
`Absence.ACameraStoppedOnPurposeIsAProblemWhileALiveOutputWaitsForIt`. Two older tests demanded no problem and no event there, and now demand exactly this one.

## What was tried
The first version let a day of takes push real faults out of the 300 events, since events that hit an output are kept longest. These now go first (`BlameTest.HundredsOfTakesPushOutNoFault`).

## Cost
A show whose cameras stop before its multiview does ends with one amber line.
