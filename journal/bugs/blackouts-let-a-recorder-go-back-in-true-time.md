# After many quick blackouts, a recorder went back in true time

## Found by
The simulator, and then a model that tested the core on real processes.

## How it showed
A simulated recorder went back 7 s after some 16 blackouts in 40 s. With 30 real blackouts, and a machine cut off across three, a replay went back 4.2 s in one run of three.
Among 3,000 shows of `sim --blackouts`, one went back by a frame.

## Cause
Neither of the first two showed again while we watched, so we read the code for ways to lose a skip. There were three, and each has a test that shows it.

- A full list should merge its briefest era into the next. The limit for "brief" was a duration divided by a `size_t`, and so unsigned. An era that was replaced before it took over has a negative life, and passed for a long one. So did any that had been merged once, and then came back from another node's list.
  The *oldest* skip was dropped instead, which a machine may still be coasting from.
- With that mended, an output's own measurement replaced a published skip that had come to stand for an earlier one too.
- A conductor could learn of an era from a cursor or a spool alone. It then began above that era, but published no stand-in for the jump into it, so the next skip's limit was 10 s too low.

The frame was traced. A B-frame was timed by the new era from before its takeover, and was let through since its bundle had begun to leave. That excuse is meant for references.

## Fix
The comparison is signed. A measurement keeps what the skip has taken over. An era's number tells by itself that it jumped. Nodes write each skip to disk at once, and no longer only with frames. A frame that reaches back is excused only if one that has left needs it.
A recorder's B-frames no longer leave on the strength of a reference beyond a skip that is not measured. In one further show that skip became part of a longer one, and the reference left 1.4 s late.

## Test
`Skips.AnEraThatNeverTookOver…`, `TrueOrder.ItsOwnMeasurementDoesNotHide…`, `LostSkip`, `b-frame-reaches-back-across-a-jump.toml`, `reference-outlives-its-brief-era.toml` and `reference-lies-beyond-an-unmeasured-skip.toml`.

## What was tried
200 simulated copies of the real show, with five replays each, had no disorder on the old code, nor had two real runs. The test for the second fault passed without its fix, and asking why found the first.
Our first fix for the B-frame broke its bundle, which cost the frames that had left their reference, in 2 of the next 2,000 shows.

## Cost
Past 16 restarts of all nodes within the history, the frames of eras under 5.4 s long become `unsynced`, as was always meant.

## Trying it again

It no longer shows. 240 simulated shows each had 13 to 18 power losses of all nodes in about a minute, three in four onto empty or old disks, and most also cut off a machine or an output.
Their live outputs, recorders and replays all kept true order, as did those of `sim --explore 500 --seed 77000 --blackouts`. It was not tried again on real processes.
