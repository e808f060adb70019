# A returning genlocked pair split

## Found by
`sim --explore`, in 3 of 4,600 new seeds: 41025093 and 41039089 with `--edges`, and 41045078 with `--blackouts`. d271e5fb fails all three too.

## How it showed
In the first, one of two undeclared cameras at 240 fps was away for 10 s. About 6 s after its return, 17 exposures in a row left in two groups.

## Cause
The free-running camera's machine had rebooted meanwhile. The conductor keeps a track for each agent's camera, so for 8 s it had two that kept perfect step. They passed for a genlocked pair, and took the beat from the true camera that was left.

## A wrong guess
From reading the code, this was taken for an assumption: a lone genlocked camera looks like a free one. That is true, and `GenlockTwins.ACameraThatReturnsToOneOfTwoLoneOnes` shows it. But a trace showed a fit of two members where there was only one camera.

## Fix
A silent track is left out once a later one has the same camera's name. Only its declaration had been.

## Test
The scenario `restarted-free-camera-is-no-pair`.

## Cost
Five lines.
