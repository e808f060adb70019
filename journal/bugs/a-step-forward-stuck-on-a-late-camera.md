# A step forward left a late camera on "Catching up"

## Found by

CI, where `test_a_replay_pauses_steps_slows_and_changes_angle_on_the_exposure` failed after passing the run before.

## How it showed

The wall was paused, and stepped forward two or three frames. The tile of a camera that buffers longer than the delay stayed behind for good. In a loop that happened in 25 of 106 pauses.

## Cause

Since that day's fix for a paused replay that the history overtook, an absence that is dated among a feed's frames counts too. The decoder asked the same question to learn that no more frames would come, and flushed.

## Fix

The decoder has its own question again: whether an absence is dated after the newest frame.

## Test

`test_a_decoder_is_flushed_only_by_an_absence_after_its_newest_frame`. The loop then stuck in 0 of 48 pauses, as it did before that fix.

## What was tried

An older race in seeking was the first guess, since that fix seemed only to change labels. Why a flushed decoder does not seek again was read, and not traced.

## Cost

None.
