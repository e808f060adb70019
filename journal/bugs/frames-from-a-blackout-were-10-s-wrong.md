# Frames from a blackout were 10 s wrong, or in no group

## Found by

Models that tested recorders and clocks.

## How it showed

All nodes were down, and an agent restarted meanwhile. A complete output called that agent's first 6 s `unsynced`, though no other frame was near them. With `keep_unaligned` it dated them 10 s late, with bounds of 1 to 3 ms.
And a machine that was cut off through a restart of all nodes had 10 s of frames whose `capture_ns` was 10 s before that of the same exposures on another machine.

## Cause

All three are about the instants that a jump skips. Two kinds of frame lie there: the new era's from before the jump, and the old era's from after it.

- `lead_over` took a group with no members to be of the present era, while `time_of_day_of` dated it by the old one.
- `TrueOrder::is_after` let the new era reach back only while nobody had measured the skip. So knowing more made an output give less.
- A group in those instants was always on the old era's line, so a cut-off machine's frames kept a time that the cluster had left.

## Fix

- One function says which line a group is on. An empty group in skipped instants takes the new era's if it has frames from after the jump.
- A complete output lets the new era reach back over any skip, but not past what it has released. Live outputs are as they were.

## What failed

The first try only deleted the refusal, and 300 drawn shows held. Seed 71001091 did not: frames that reached back *past* what had been released now counted as vouched for, passed for later than a drop, and got no gap. A drop among such frames also called the rest `late`.
A replay that had released nothing was given frames from before its start, so there a measured skip still refuses them.
Dropping the shortcut in `lead_over` mended the time of day, but left the cut-off machine's `capture_ns` as it was.

## Test

`AgentStartsInABlackout.*`, `GroupTimes.FramesFromAfterAMissedJumpHaveCaptureTimesOfTheNewEra` and `recorder-drops-a-camera-whose-frames-reach-back.toml`.

Of 3,000 new `--blackouts` seeds, 13 failed. Twelve fail without this change too. In the other, 72001492, a replay begins with the same frames from before its start either way, and the checker flags them only now.

One exposure in the 4 ms after a jump can still be a member of an old era's group at a machine that is cut off, and of a new one's elsewhere. That is our reading of one frame in 3,291, in one real run of three.

## Cost

About 20 more lines, and no state or duration. An empty group that has a cut-off machine's frames has a time of day 10 s before theirs, as the groups after it already had.
