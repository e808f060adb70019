# A run that followed another lost its first pictures

## Found by
A model that tested recordings. It saw this twice, and the cause was found by reading.

## How it showed
Up to 17 saved pictures went to `unwritten` after a machine had returned on a thin link.

## Cause
A run that carries on another's stream waited for every hole in that one, even if a file had already gone on past the hole to its end. It then began at its own first keyframe, and no file could take what came before.

## Fix
It goes on in whichever file has reached that end. That this was the cause of those two runs is not proved.

## Test
`Copying.ARunFollowsOnFromOneThatHasGoneOnBehindAHole`.

## Cost
None.
