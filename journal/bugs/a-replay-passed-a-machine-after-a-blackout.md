# A replay passed a machine that had been silent since all nodes restarted

## Found by

A model that explored simulated blackouts.

## How it showed

A replay began while the machines were cut off, just after all nodes had restarted. It called 37 saved frames `late`.

## Cause

Such a machine may only be off for the night, so a replay waited just 4 s for it. One that was cut off still had frames of that time in its spool.

## Fix

The exception is gone, and a replay waits its whole patience.

## Test

`SilenceTwins.AReplayAfterARestartOfAllNodesWithAMachineThatIsOffOrCutOff`, and the scenario `replay-begins-while-machines-are-cut-off-after-a-blackout`.

## What was tried

`backlog_is_late_after_a_break` was thought to have the same cause, and does not. It fails with rings of 8 s, which hurry the output on, and passes with rings of 200 s.
Taking a machine's runs as known until shortly before its last saved frame did not shorten the wait, since a listing has no frames of the machines with other cameras.

## Cost

If a machine was switched off with the nodes, or after them, a replay stands still once for 2 minutes, at the first place where one of its cameras is idle.
