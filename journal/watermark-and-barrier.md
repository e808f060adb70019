# The watermark and the barrier

## Problem

An output must release a group on time with whatever has come, and still account for every frame exactly once: through
late cameras, holes, B-frames, restarts of either end, and subscriptions that change. A recorder must do the opposite, and
wait. Two separate pieces of logic for those would disagree at the edges.

## What we built

A camera's run is a log with no holes, so its watermark needs no message of its own. It is the instant of the last entry
that the output holds with nothing missing before it. A store sends one bundle beyond what it was asked for, so the output
always sees that the next frame is later, even across a minute with no frames.

One walk over the entries in hand decides each frame's fate (`Track`). It runs twice: on a copy of the camera's progress,
to find the next instant that has a frame to release, and for real, when that group is built. So the cursor only moves when
a group is handed over, and is never ahead of what the application has. Live and complete outputs differ in two things,
which `Schedule` holds: when a hole may be passed, and when an instant is sealed.

## Options

| Question | Passed over | Why |
| --- | --- | --- |
| Who times the release | The store, from its own cluster clock | It needs a timer for each reader, and a bounded queue for each stuck one. With a credit from the reader (`Advance`), a paused output is simply sent nothing, and a replay is the same mechanism with an earlier time. |
| | Pure pull: notices, then a fetch for each frame | One more round trip for a frame that arrives near its due time, and a message for each frame. |
| A watermark message from the agent | | A second stream to keep in order with the frames and to save. The log gives it for free. |
| B-frames | Send each as it leaves the encoder | Its `seq` is not known yet. Whole bundles also make `seq` and `index` equal at every boundary, so a hole can be named without ever seeing its frames. |
| A late camera's frames at a drop | An open-ended gap at once | If the camera is added again in the same run, its later frames would be both named and released. The subscription stays open, unseen, until the log has passed the drop. |

## Numbers

With the barrier in the library there is no cutoff before the due time. `scenarios/low-delay.toml` under `sim` (encoders
buffer 20 to 50 ms, and a node loses power) delivered every frame at each delay tried: 150, 100, 80, 70 and 60 ms.

## Wrong guesses

- **Sealing at `instant - 1 ns` seemed harmless.** It made every frame that was waiting for a keyframe `late` when its
  group was a heartbeat, since by then it lay behind the seal. A test of a recorder's gap reasons showed it.
- **A barrier rebuilt from a cursor could start sealing at once.** It then gave up on its overdue groups a few milliseconds
  before their frames arrived: 47,944 timely frames were withheld in one failover run. It now waits for the stores' first
  answers. A limit of 60 ms on that wait was too short once TLS handshakes came first; it is 400 ms.
- **Only frames past the age limit need to be dropped.** The next group then had no time left to reach a plain client, which
  discarded it and asked again, for 12 s. A sweep now takes up to 50 ms more.
- **A camera whose run has ended cannot hold a recorder up.** It can: the machine may be cut off just then, with a new run
  in its backlog. Stores therefore say whether the agent is alive, silent or gone, and a recorder goes on only 4.5 s behind
  the present, and not at all behind a silent agent.
