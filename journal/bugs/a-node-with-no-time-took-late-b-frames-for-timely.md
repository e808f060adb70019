# A node with no time took late B-frames for timely ones

## Found by
`sim --explore --blackouts`, seed 97200204.

## How it showed
After all nodes had restarted, a paused live output called frames `slow_output` that had left their encoder 5 ms after they were due.

## Cause
A store notes the age of a bundle's oldest frame when the last entry comes. A node with no time used that entry's own age, as its agent stated it. With three B-frames, that is two periods too young.

That age is also from the agent's intake. A frame that had waited there for 1.3 s, while every node was down, counted as 20 ms old. The checker does not judge that, since it does not know when a frame reached a node.

## Fix
An agent states each live frame's age as it sends it, in the field that repaired copies already use, and a store that passes the frame on keeps it.
For an agent of an earlier release, the node adds the entry's distance from the start of its bundle.

## Test
`node-with-no-time-takes-late-b-frames` failed with 12 of 12 seeds. `frames-wait-for-nodes-that-have-no-time` had about 60 false `slow_output` gaps with each of 4 seeds.

## What was weighed
Such a node could have noted no age at all. But a store's silence about a frame is evidence for `late`, so that would trade one false reason for another.

## Still open
Such a node cannot see the time on the way to it, nor any wait at an agent of an earlier release.
