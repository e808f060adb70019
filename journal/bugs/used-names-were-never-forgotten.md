# One key could use up a node's camera names for good

## Found by

A model that tested narrow keys and limits.

## How it showed

After a guest had opened and closed 66,000 names, the next new camera took its whole machine off the air. Revoking the key did not help.

## Cause

A claimed name was never forgotten, no key had a share, and the refusal closed the link.

## Fix

Past 8,192 names, a store forgets those with no frames, writer or watcher, as a restart does. A key for only some cameras may hold no more names than remain free. A refusal answers that one Claim, and what the agent sent before it heard so is declined. Copies from other nodes are never refused.

## Test

`CameraNames.AKeyForSomeCamerasHoldsAtMostHalfOfThem` and `CameraNames.OnePastTheLimitIsRefusedAloneUntilUnusedOnesAreForgotten`.

## What was tried

A fixed half for each key was rejected on paper: a key that writes different names to each node would get the other half through repair.

## Cost

A narrow key has at most 32,768 cameras at a node. No format changes.
