# Silence needs proof

## Problem

In 20,000 explorer seeds, 18 left a saved frame with neither release nor gap. Nearly all had one shape: the output compared a frame's
instant with its subscription, found it outside, and said nothing. Across a jump of the time, that comparison means nothing.

## Options

| Tried | Result |
| --- | --- |
| Move a closed subscription's end once, by the distance to the last frame | It passed its own scenario by one frame, and failed when sends moved by 1 ms. |
| Name every frame of another era | A dead camera's last run would be named whole at each new output, and an unsynced one followed for ever. |
| Name frames until something proves them outside (chosen) | Six shrunk cases hold. Gaps may name a few frames from outside a subscription. |

Two proofs need no skip. An earlier era's frames cannot reach further back than the subscription has lasted. A later era's were captured
after a drop once they pass that era's present, or once one of them is vouched for.

The first attempt also named old frames at a rewind that had gone back past the jump, where instants do compare.

## Runs whose names are gone

An output now remembers each run that it hears begin, or whose agent is alive. That leaves runs that it never heard of: every store forgot them while it was cut
off, or they still wait in a spool when it drops the camera. Numbers have no holes only within one agent's tenure, so nothing can list them.
It says so with a gap of run 0 and the reason `lost`.

Giving that gap at every change of agent would be simplest, but it would mark every healthy restart, and hide real misses from the checker.
It comes only after two stores restarted unheard, or when a camera is dropped within two minutes of a change. Counting the time before a resume as unheard
at first gave it to healthy outputs, and leaving that out lost a run silently on 22 of 30 seeds of `stores-forget-a-run-while-an-output-is-dead.toml`. What tells
them apart is whether the stores restarted after the last frame that the output knows of. With that, none of the 30 fails, and a two-minute timer is gone.

## Gaps of run 0

With the reason `lost`, such a gap stands for runs that the output never mentions, if there were any: two nodes restarted while it was cut off or dead, a camera was dropped soon after its agent was replaced,
or it was behind before the cut. The output looks for restarts until every store has answered: stopping at the first lost a run silently in 1 seed in 20,000.
