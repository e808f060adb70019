# A node that restarted in an incident counted half of its frames

## Found by
A model that tested the status page in a browser.

## How it showed
Two pages said that a late camera had cost 1,440 frames, and the restarted node's said 822.

## Cause
It counted from its own start, and took the larger of that and the others' count at that moment.

## Fix
It counts on from a logbook that is older than its own count, and asks for the logbooks once more when the incident is over.

## Test
`HistoryTest.AnObserverThatStartsInAnIncidentCountsOnFromTheOthersAndComparesAfterwards`.

## What was tried
Adding any logbook's count to its own would count twice after a pause, when its own reports cover the same frames.

## Cost
None.
