# Frames held past a dropped camera's wait got no gap

## Found by
`sim --explore 1 --standbys --seed 130600145`: 51 saved frames were neither released nor named at a live output.

## Cause
A standby's encoder stalled for 9.6 s, and then took over with all that it had held. The output had dropped the camera meanwhile, waited its 4.5 s, and given a gap of run 0. It then added the camera again, and named the new run only from the second subscription's start. A run that has a gap of its own is not covered by that of run 0.

## Fix
The output remembers the end of a subscription that it settled only by waiting, in its cursor too. Frames from before that time are `missed` whenever they turn up.

## Test
The scenario `standby-holds-frames-past-a-drop`, and its twin in which the output restarts meanwhile.
