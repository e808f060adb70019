# A paused agent called good frames `unsynced`, where a cut of the same length cost none

## Found by
A model that tested time.

## How it showed
An agent was stopped for 65 s while its camera went on. A recorder got `unsynced` gaps for about 1,020 of the 3,900 frames, from 25 s into the pause.

## Cause
A past moment was timed only by the clock's fixes from after it, and a fix coasts only 2 s backwards. A running agent makes one each second, and a paused one none. The last fix before the pause vouched for 75 s, and was never asked.

## Fix
Where no fix follows within 2 s, the one before is asked too. It is refused if the clock has stepped since, or if the round trips after the pause rule its answer out.

## Test
`Clocks.VouchesForAPauseAsLongAsForACut`.

## What was tried
Nothing else.

## Cost
None.
