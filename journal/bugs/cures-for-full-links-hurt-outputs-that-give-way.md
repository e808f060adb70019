# Two cures for full links hurt outputs that give way

`Priority.ASwitcherLosesNothingWhilePreviewsAreShed` failed in CI. The switcher was whole, but previews lost frames of the cameras that they had kept.

Two recent changes took a long queue for a property of the link. One gives frames a lead on a link that stays overrun, and the other hurries cameras off a link that has collapsed.
A link that the node holds back for a higher priority has such a queue too. But it moves in fits, so frames that the lead dropped would have come in time, and the other node holds it back just the same.
Both now leave alone a link that has lately given way.

| `scenarios/shortage/switcher-outranks-previews.toml` | Seeds that fail |
| --- | --- |
| 272142c | 3 of 48 |
| With both changes | 8 of 12 |
| Without the lead | 2 of 12 |
| Without the hurry | 4 of 12 |
| Without the wire estimate's test of near links, or its forgetting | 8 of 12 each. This was the first suspect. |
| Neither for a link that gives way | 2 of 24, the same seeds as with both taken out; 8 of 48 |

Why 8 of 48 fail where 3 did was not traced. The simulator's random streams changed in between, so the seeds are not the same shows.
