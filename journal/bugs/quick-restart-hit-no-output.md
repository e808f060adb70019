# Status said that an agent's quick restart hit no output

## Found by
A model that tested the status page in a browser.

## How it showed
An agent was killed and back 2 s later. The pictures froze, and the event said "no output".

## Cause
The event for a restart named no camera, so neither watchers nor gaps were laid at it.

## Fix
It takes the dead agent's cameras off air, as a long silence does.

## Test
`HistoryTest.AnAgentThatIsBackAtOnceStillHitsThoseWhoWatchItsCameras`.

## What was tried
Nothing else.

## Cost
None.
