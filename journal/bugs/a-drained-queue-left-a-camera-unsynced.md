# A queue that drained slowly left a camera with a declared delay off air

## Found by
A model that tested the latest fixes.

## How it showed
A path was 20 ms slower for 14 s, and recovered over 1 s. The camera stayed `unsynced` for good.

## Cause
The fix for slower paths counted only steps of over 4 ms. Small ones moved the line, and left the count as it was.

## Fix
The line from before the slowing is kept, and the delay is measured afresh once a frame is on it again.

## Test
`DeclaredDelay.AQueueThatDrainsSlowlyEndsTheGap`.

## What was tried
Summing the small moves was considered. The fit takes part of a drain for drift, so the sum would not come back to zero.

## Cost
None.
