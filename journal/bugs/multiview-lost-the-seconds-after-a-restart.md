# The multiview's replays lacked the seconds after a restart of all nodes

## Found by
A model that tested the two pages.

## How it showed
For a second or two after the nodes' return, tiles said "No signal" and steps stuck.

## Cause
Cluster time jumps at such a restart, and cameras run on into the skipped time until they hear of it. The page jumped over those frames. Also, a reel kept 4 s behind its newest group, so the group after the jump made it drop frames that no page had read.

## Fix
A replay's feed moves such frames to the same moment after the jump, and reads from before it. A reel keeps 4 s behind what its readers want.

## Test
`test_each_exposure_around_a_restart_of_all_nodes_is_found` in `tests/page/test_multiview_parts.py`, and `ViewerTest.AReplayKeepsWhatItsPageHasYetToReadWhenItsTimeLeaps`.

## What was tried
With only the page's change, a real browser still lacked a few frames before a keyframe. The complete output was suspected, but a plain replay had them all.

## Cost
None.
