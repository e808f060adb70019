# A chance match outvoted a distant declaration

## Found by
`sim --explore --blackouts`, seed 82000603.

## How it showed
A declared camera of 50 fps, 126 ms away, split 116 exposures from three undeclared ones of 60 fps. Six undeclared cameras of 25 fps ran free beside it.

## Cause
A long path blurs a camera's phase, so its odds of following the house signal come from its rate alone. They were 7.8 when the beats settled. A near free-running camera matched the house in both rate and phase by chance, with odds of 11.7, and took the beat.
We had blamed a chance *pair*. That seed had one too, but its head's match with the house counted for as much.

## Fix
If a family's only declared camera is distant, and its stamps speak for it at all, its odds are multiplied by the number of its rivals. Those that are out of step with it lose credence against that. A party of three or more is left alone.

Shows that split, with three undeclared cameras of 60 fps as the house:

| Rule | True and distant, among six free ones (500) | False and distant, beside one true camera (400) | False and near, beside one true camera (400) |
| --- | --- | --- | --- |
| Before | 14 | 0 | 4 |
| Ten times the odds | 1 | not run | 20 |
| The same, only if it is distant | not run | 19 | not run |
| Times its rivals, only if it is distant (kept) | 1 | 0 | not run |

## Test
The scenario `distant-declared-camera-among-free-ones`. `distant-false-declaration-beside-one-true-camera` has a seed that the third rule failed.

## Cost
A false declaration at a distant site can more easily take the beat from one or two undeclared cameras among many free ones. We did not measure how often.
Seed 252 of the first scenario still splits 21 exposures, where it split 41. The declared camera leads just after the beats have settled, so the correction probably waits out its 2 s of notice.
