# A show's recording silently left out a camera that its key did not cover

## Found by
A model that tested the operator's tools.

## How it showed
The pattern was `cam-*`, and the key covered `cam-1`. `cam-2` was not recorded, and `check` said ready.

## Cause
Nodes rightly hide such cameras from a pattern, and nobody compared the pattern with the show.

## Fix
The gateway names those cameras to its recorder, which is then refused them, so status and `check` say so. Any recorder warns of a pattern that is wider than its key.

## Test
`Plan.FindsTheCamerasThatARecordingsPatternMatchesAndItsKeyDoesNotCover`.

## What was tried
A node could count the hidden matches, but any key could then find every name by trying patterns.

## Cost
A show that narrowed a pattern with a key on purpose must narrow the pattern.
