# A recording's edges went by loose times

## Found by
`sim --explore --recordings`, in five shows.

## How it showed
1. Acknowledged frames of a paused agent were not recorded, and `finish` said safe.
2. So were frames that a stalled encoder gave to a restarted agent, though `finish` named those.
3. `finish` asked for ever for frames from after a recording's end.
4. `finish` waited for a lead-in that the recorder would not fetch.
5. A stopped recorder never ended.

## Cause
In each, some time or place at an edge was only a bound, and was taken for exact.
1. A guessed time is the earliest possible, and lay before the start.
2. The new agent's first watermark passed the end before the encoder had returned.
3. A run's `earliest` allows for a clock that is not yet locked.
4. The recording began in a hole that only a dead node could fill.
5. Its end was carried over a hundred jumps, into the future.

## Fix
1. A manifest lists each run's guesses, with their doubt. A camera whose guesses may reach the start is recorded from that much earlier.
2. A reader allows 10 s more while a source's watermark has yet to pass its own start.
3. For a complete hold, `finish` goes by the run's first time.
4. The hold asks nodes to keep those frames, but nobody waits for them.
5. An end that has passed is never later than now.

## Test
The scenarios `recording-begins-among-guessed-times`, `recording-ends-while-a-stalled-encoders-agent-restarts`, `run-with-a-loose-clock-follows-a-recording`, `recording-begins-in-a-hole-of-a-dead-node` and `recording-ends-among-a-hundred-jumps`, each of which failed before.

## Cost
A camera that is `unsynced` as a recording begins has up to 10 s more in its file. Manifests have an appended field.
