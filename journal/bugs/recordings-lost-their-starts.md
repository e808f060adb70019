# Recordings lost their starts, or took their breaks

## Found by
A model that tested the operator's tools.

## How it showed
A recording that could not begin lost all that was kept for it if it was mended during an outage, renamed, or moved to another machine. So did one whose clock was set back while it waited for the nodes. One that was turned off and on again went back for the break, and called it expired.

## Cause
A recorder could ask for its start before its gateway had registered that, and only a namesake on the same machine inherited one. The wait was measured by the time of day. A retired recording's folder looked like a paused one's.

## Fix
A gateway runs no successor until its start is registered, and either gateway of a recording that moves passes that on. Leaving this to the new one kept the old hold open for good, if that gateway was started later. The wait is measured by the machine's steady clock. `record.state` says whether the show ended the recording.

## Test
`HeldShow.ARecordingThatMovesToAnotherMachine…` and `Copying.ARecordingThatIsTurnedOnAgain…`. `test_takes.py` has the clock, and `test_show_recordings.py` a take that came and went in an outage, which its gateway used to drop.

## Cost
A successor on another machine that begins before the reload lacks the earlier frames, and `finish` says so.
