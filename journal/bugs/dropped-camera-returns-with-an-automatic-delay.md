# A dropped camera came back with an automatic delay

## Found by

A model that tested the clients.

## How it showed

A camera that was dropped in an output's first 400 ms was then added, and played for good.

## Cause

Once the first delay was chosen, every active camera was subscribed again from the new start. A dropped one stays active until the first group.

## Fix

Only those that are subscribed are moved.

## Test

`BetweenTakes.ACameraThatIsDroppedWhileADelayIsChosenStaysDropped`.

## What was tried

The test's first version passed without the fix: its cameras had sent too little for the delay to jump.

## Cost

None.
