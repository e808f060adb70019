# A spooled run forgot that it followed a loss

## Found by
Reading, for [pictures before a first keyframe](pictures-before-a-first-keyframe-were-dropped.md), and then a test.

## How it showed
A machine was cut off, its camera lost packets, and its agent crashed. Readers joined the pictures after the loss to the run before, so a file would have pictures without their references.

## Cause
Only a manifest says what a run follows, and a spool keeps none. Readers take a run with no keyframe and no such word to go on from its machine's last.

## Fix
A successor lists an off-air run from its spool that begins with no keyframe as following a loss. Drafts are saved off air, so that covers them too. A run that its own agent had named still wins.

## Test
`RunAfterALoss.IsJoinedToNoOtherThoughOnlyASuccessorListsIt`. It first passed with no fix, since the dead agent's kernel delivered its manifest when the cut healed.

## Cost
If such a run did follow on, its pictures up to the next keyframe go to `unwritten`.
