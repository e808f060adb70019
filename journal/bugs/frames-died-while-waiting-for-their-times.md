# Frames died with their agent while they waited for their times

## Found by

A model that read the agent.

## How it showed

A frame waits up to 1.2 s for a first anchor, a first beat or a lock of the clock. One that had waited over the promised second did not survive a kill.

## Cause

Only frames of a run that had not begun were given to the spool as drafts.

## Fix

Frames of an open run become drafts after 700 ms too. If a later take has waited that long, the take before it stops waiting. A run that loses its name takes its drafts back, since their frames go to the next run. An agent that closes waits for nothing.

## Test

`WaitForAnAnchor.KeepsNoFrameFromTheSpoolForOverASecond`.

## Cost

A take's first second may now be written to the spool.
