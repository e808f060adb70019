# Resumes and overlapping runs kept references from B-frames

## Found by

A model that tested the libraries, and one that drew small ledgers.

## How it showed

A live output resumed 2 s after a B-frame had left, and its reference never came. At a complete output, a reference came only after another run's keyframe.

## Cause

Stores send a live output nothing that is too old, and references were offered only from frames in hand. The merge offered them at a gap or a close, but not before another run's frame.

## Fix

A live output that has passed its cursor's open bundle without giving any of it looks that bundle up, and puts the references in `to_decode`. The merge offers them before another run's frame.

## Test

`References.ALiveOutputThatResumesLateStillGivesTheRestOfTheBundle`, and `DrawnReferences.NoFrameLeavesACompleteOutputWithoutThem`, which failed at seed 1,633 of its 20,000.

## What was tried

Looking the bundle up at once would add load to every failover of a gateway, where it mostly comes in time anyway.

## Cost

A few lookups after such a resume. If the camera's next keyframe leaves before they are answered, the references are of no more use, and are not given.
