# A paused replay that the history overtook said "Catching up" for good

## Found by
A model that took the fix for [mislabelled absences](multiview-mislabelled-absences.md) to a real browser.

## How it showed
The wall was paused until the rings had been overwritten, and then played slowly. Its tiles stood on an old picture under "Catching up", and not "No longer in history".

## Cause
After a pause the replay is read afresh from where the page had got to, and the absence is dated from there. The page already held a frame of that time, or a later one that B-frames need, and took that for the absence's end.

## Fix
Only a frame that came after an absence can end it.

## Test
`test_a_slow_replay_that_the_history_overtakes_says_so_and_keeps_its_place`, in a browser. It also shows the first bug, of a wrong label and a jump.

## What was tried
Letting an absence win only a tie cured cameras without B-frames, and few others.
Old pictures under LIVE could not be brought back in a browser, with the code from before their fix. Three tries restarted one or two nodes, and one also killed an encoder, before a replay and a return to live. The test's tiny pictures may all come before the first paint. So only `ViewerTest` shows that bug.

## Cost
None.
