# The checker asked for what no clock could know

**Found by** exploring new seeds. The product is unchanged.

| Seed | Breach | Cause | The rule now | Scenario |
| --- | --- | --- | --- | --- |
| 31020296 | `shifted`: a group came 15 ms early | The conductor's link had a standing queue of 30 ms, one way. The only other node restarted behind it, and the output started then too. So every way to the time crossed that queue, which round trips cannot tell from an offset of half its length. The checker allowed for that only if each node had a queue of its own. | A node without a queue counts only if it has been running since before the others' queues began. | `node-restarts-behind-the-conductors-queue` |
| 31060080, `--edges` | `scattered`: five groups in a period | Until a take's second anchor, its encoder's drift is unknown, and the bound grew from 1.2 to 2.06 ms. At 25 fps, four windows hold every frame only up to a bound of 1.64 ms. The checker allowed for a round trip of 1.5 ms, but not for the drift. | In a take's first second it allows a thousandth of the time so far. The frame's stated bound must still be too wide. | `first-second-of-a-take-has-wide-bounds` |

Seeds 31020126 and 31050224 (`--blackouts`) gave `closed` gaps at f969bc18, and pass at d271e5fb.
