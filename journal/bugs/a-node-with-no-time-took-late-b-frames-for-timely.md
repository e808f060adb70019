# A node with no time took late B-frames for timely ones

## Found by
`sim --explore --blackouts`, seed 97200204.

## How it showed
After all nodes had restarted, a paused live output called frames `slow_output` that had left their encoder 5 ms after they were due.

## Cause
A store notes the age of a bundle's oldest frame when the last entry comes. A node with no time used that entry's own age, as its agent stated it. With three B-frames, that is two periods too young.

## Fix
It adds the entry's distance from the start of its bundle.

## Test
`node-with-no-time-takes-late-b-frames` failed with 12 of 12 seeds.

## Still open
Such a node cannot see how long a frame waited at its agent or on the way. So a frame that came late for that reason still counts as in time. That was found by reading.
