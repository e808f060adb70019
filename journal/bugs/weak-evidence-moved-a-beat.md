# Weak evidence moved a beat

## Found by
Four of 7,000 drawn shows. We printed each fit's cameras, and each stamp's bound and tick.

## Causes and fixes
| Seed | Cause | Fix | Scenario |
| --- | --- | --- | --- |
| `--paths` 110500202 | A distant agent restarted. Three samples from its young clock gave 142 ± 46 ppm, and replaced a rate of -46 ± 3. Every sample counts as good to 70 us, whatever its bound. | Tracks of under 5.8 s may correct a settled beat's phase, but not its rate. A new conductor already waited that long. | `young-clock-bends-a-settled-beat` |
| `--standbys` 110600012 | A standby took over, and for 900 ms the camera had two tracks. They kept step, of course, which bore out its false declaration. | One track counts for each name: the longer, until it falls silent | `standby-bears-out-its-own-camera` |
| `--edges` 110100215 | A free-running camera met the house signal by chance, and better than the genlocked one. That its machine's other cameras ran free had been weighed, and was then overwritten. | The two odds multiply | `free-camera-meets-a-lopsided-house` |
| `--racks` 110300449 | Two cameras of one machine were 0.6 ms apart. Odds just over 1 gave them ten times the credence of odds just under. | Credence rises with those odds | `loose-pair-outvotes-a-lone-camera` |

## What the last two gained
Each show's cameras, with no faults, on 300 other seeds. The changes were measured together, on a shared machine, in virtual time.

| One undeclared genlocked camera, and three free ones of its rate on one machine, beside | Split before | After |
| --- | --- | --- |
| Three genlocked at 50 fps, on a lopsided path | 27 | 9 |
| One at 59.94 fps, with the free ones far away | 17 | 10 |

We printed ten of those that are left. In each, two of the free cameras were within 0.4 ms of each other, and so looked like a pair with a signal of its own. That is [an assumption](../../docs/assumptions.md#genlock), and a declaration settles it.

## What was passed over
Weighing every sample by its bound is the deeper cure of the first. But a young track has no usual bound to compare with, and every distant camera's odds would change.
