# A replay waited for runs that never were

## Found by

A model that tested saving.

## How it showed

One of four nodes was dead, and another had been replaced by an empty one. Every frame was on the other two. A replay from before the show gave nothing for over 200 s.

## Cause

A whole earlier run might have been on just those two nodes, so the replay waited 5 minutes for the dead one, and would have again between any two takes.

## Fix

Between runs, a replay waits 10 s for the one absent store if two sound ones answer. It then goes on, with a `lost` gap of run 0 for the doubt. It still waits if any store knows of a later run than it has seen. Recorders wait as before.

## Test

`ChangedMembers.AReplayDoesNotWaitLongForRunsThatMayNeverHaveBeen`.

## What was tried

The first version went on after 10 s whoever answered. It failed `CopiesTest.AReplayDoesNotTakeAWipedNodesWordThatThereIsNothing`, where one sound store of three proves nothing.

## Cost

With four or more nodes, one wiped while another is away for over 10 s, a replay can pass a run whose only copy is on the absent one. That run gets a gap, and a later replay has it.
