# A recording that never began lost its show

## Found by
A model that tested the operator's tools.

## How it showed
One that could not begin was turned off and on, and lacked the first act. One that was asked for while all nodes were down began 10 s late, or never if a second reload replaced it. `finish` said safe.

## Cause
Its hold was released if it had no heir. The gateway dated a reload with no regard to the new era's jump, and knew only of time that a node had registered.

## Fix
What no heir takes on stays in an ended hold, which the same recording takes up again. At first that left out the rest of a pattern of which some heir had a camera. The gateway dates a reload with `rewound`, and counts the time for which it could register nothing.

## Test
`HeldShow.ARecordingThatNeverBeganIsStillOwedItsShowOnceItIsTurnedOff` and `RecordingsThatAreAskedForWhileAllNodesAreDownKeepTheirStart`.

## Cost
Removing a recording that never began takes `finish --without`, if its cameras were running. So does splitting its pattern into narrower patterns under new names.
