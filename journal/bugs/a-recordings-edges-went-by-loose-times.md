# A recording's edges went by loose times

## Found by
`sim --explore --recordings`: 4 of about 5,500 shows. Each was traced by printing the recorder's listing and hold at every checkpoint.

## Cause
A recording is owed positions, but time picks its first and last. In all four, some time or place at an edge was only a bound, and was taken for exact.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An acknowledged frame was not recorded, and `finish` said safe | A paused agent had to guess the frame's time. A guess is the earliest possible, here 0.8 s early, and so before the start. | A manifest lists each run's stretches of guesses, with their doubt. A camera whose guesses may reach the start is recorded from that much earlier, and the nodes keep those frames too. |
| `finish` asked for ever for frames of a recording that was complete | An agent restarted 6 s after the end. Its clock was not locked, so its run's `earliest` lay 10 s back. | For a complete hold, `finish` goes by the run's first time, as the recorder would if it ran again. |
| `finish` waited for a recorder that would fetch nothing | The recording began in a hole that only a dead node could fill. The frames before the hole stay on the nodes until it shows whether they are needed, and counted as lacked. A dead machine would have done the same. | The hold lists those as in reserve. Nodes keep them, and nobody waits for them. The hole itself is still owed. |
| A stopped recorder never ended | Its end was carried over a hundred jumps, most of them forgotten or overlapping, to 160 s beyond the present. | An end that has passed is never later than now. |

A fifth show lost frames that a stalled encoder gave to a restarted agent, whose first watermark passed the end before the encoder had returned. A reader now allows 10 s more while a source's watermark has yet to pass its own start: `recording-ends-while-a-stalled-encoders-agent-restarts`.

## What was tried
- For the guesses, the era's existing `doubt` would have needed no new field. But one doubtful frame in the morning would then make each recording of that camera begin 3 s early, all day.
- A stretch of guesses stays open until the run has passed their doubt. Closing it at the first good frame would change the manifest at each flicker.
- Counting the frames in reserve as kept was simpler, but the nodes could then overwrite the keyframe that a long cut's backlog needs.
- We first took the recorder that never ended for a deadlock among reels, since one piece did wait behind a hole. That piece held up nothing.
- The fix for guesses brought out a fifth fault, in 1 of 700 new shows. A recorder that reaches back asks again, and that query ends 2 s after its end. It had already taken doubtful frames beyond there, so nothing told it that the rest of the run was later, and `finish` asked for that for ever. What lies beyond a listing now counts as later: `recording-of-guessed-times-is-repeated`.

## Test
Four scenarios, each of which failed before: `recording-begins-among-guessed-times`, `run-with-a-loose-clock-follows-a-recording`, `recording-begins-in-a-hole-of-a-dead-node` and `recording-ends-among-a-hundred-jumps`.

## Cost
A camera that is `unsynced` as a recording begins has up to 3 s more in its file, or 10 s with no clock at all.
