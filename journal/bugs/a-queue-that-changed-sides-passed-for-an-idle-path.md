# A queue that changed sides passed for an idle path

## Found by

A model that explored distant sites.

## How it showed

A machine 40 ms away had a steady queue of 33 ms upward, and then downward. Its frames were in the wrong exposure's group while that stood.

## Cause

One floor rises by as much as the other falls, as at a step of the clock. After any step the idle round trip was learned afresh, and this time with the queue in it.

## Fix

Floors that move in opposite directions say nothing against the idle round trip, so it is kept. Only limits that contradict each other unlearn it.

## Test

The scenario `queue-changes-sides`.

## Cost

The machine's frames are `unsynced` until the queue clears. A real step behind a steady queue costs the same.
