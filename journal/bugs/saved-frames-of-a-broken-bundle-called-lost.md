# Saved frames of a broken bundle were called lost

## Found by

A model that tested saving.

## How it showed

After an agent's crash, frames that were acknowledged and on two disks were in a `lost` gap, and an output with `keep_unaligned` was not given them.

## Cause

The agent died in the middle of a bundle. A bundle that is not whole counts as a hole, and the entries in hand were passed with it.

## Fix

A complete output names those frames as `awaiting_keyframe`, and gives them in `unaligned`. Only the missing ones are `lost`.

## Test

`BrokenBundle.ItsSavedFramesAreGivenAndAreNotCalledLost`.

## What was tried

Releasing them was not tried: the walk takes a bundle's frames in capture order, and relies on its being whole.

## Cost

None.
