# A drop in a jump of the time left frames unnamed

## Found by
`sim --explore 1 --blackouts --seed 120200043`.

## Cause
A complete output dropped a camera by the old era's time, a second after a new era had begun. The new era stamped that second's frames, so their instants were past the drop, and the output named them only because nobody vouched for them. It stopped once it had all that were saved, while an encoder with a delay of 1.7 s held more.

## Fix
While a later era does not vouch for a run's frames, the dropped subscription stays until the run reaches a time of that era which is surely after the drop.

## Test
The scenario `recorder-drops-a-slow-camera-as-the-time-jumps`.

## Cost
Such a camera's gaps go on for its encoder's delay longer.
