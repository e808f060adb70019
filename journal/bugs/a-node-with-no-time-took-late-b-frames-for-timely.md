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

## The way to the node
A stated age leaves out the time on the way, and any wait at an agent of an earlier release. So it is only a floor: it can prove that a frame was late, and never that it was in time.

| Option | Verdict |
| --- | --- |
| Measure each frame against the quickest on its link | It sees a queue grow, but not the path's own length, nor a delay that the first frame had too |
| Count from the node's Welcome | That is a true ceiling, but on a link that was idle it makes timely frames `late` |
| Tell outputs of each such frame | Every record of an age would need a third value |
| **Tell them one time** | `Notices::ages_unsure_through` covers every frame that the node may have taken with no time. An output calls such a frame `missed`, and never `slow_output`. |

Only the last was built. It is enough because a store's "in time" blames somebody only inside an absence of the program. It costs eight bytes in each Notices, and a true `slow_output` is only `missed` from a node's start until it has the time.
A copy that repair takes to another node keeps the stated age, and that node does not know it to be unsure.

`ANodeWithNoTimeDoesNotPutASlowPathDownToTheOutput` is the test.
