# A complete output's patience was spent before its wait began

## How it showed

A model that tested the libraries found three losses of saved frames, after each of which `finish` could say safe.

- With one node of three down for 2 minutes, every recorder dropped about a tenth of its frames as `unavailable`.
- A replay that had run for longer than its patience skipped the rest of its take at a cut of 8 s.
- After a still that was longer than the patience, a machine's cut of 10 s made most of that cut's frames `late`.

A model that tested the core found a fourth. While a small uplink saved a growing backlog take by take, the later takes were given up as `late`.

## Cause

The patience ran from a node's death, or from the last time that a run's listing had grown. Either could be long past when something first got in the way.
Frames that an agent had counted, and that the stores had not yet been asked about, were also `unavailable` whenever a member was silent.

## Fix

- A run's clock starts again whenever it has to wait for someone else: its encoder, its agent or the nodes. A machine's return starts it too.
- The wait for nodes runs only while the output has come as far as the missing frames. All holes share it until another member falls silent, or each would cost 2 minutes.
- The wait for a take of a backlog that lies ahead starts again whenever frames that the output is waiting for are saved. Starting it only when the output got there made full disks cost one patience for each camera, and 7 of 12 seeds of a scenario failed.
- Frames that the stores have yet to be asked about are `pending`, and are never given up. No hole is given up for want of patience before the output reaches it.

Counting a still's wait from when the output reaches it was rejected. Cameras that stall one after another would then put the output 2 minutes further behind each.

## Test

`tests/ledger/patience_test.cpp`.

## Cost

An output that first needs a frame of two nodes that have long been dead now waits one patience for them. No format changed.
