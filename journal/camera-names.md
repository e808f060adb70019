# Who has a camera's name

## Problem

A second agent must be refused a name while the first is alive, a spare with no saved state must get it within 5 s of the
first falling silent, and the first one's return must displace nothing. Runs must have increasing ids throughout.

## Options

**The conductor grants names.** Simple, but an encoder that restarts during an election, or during a cut, would wait for a
vote before its frames had a name. The conductor would also hear from every camera in the show.

**The stores grant them** (chosen). An agent already talks to its camera's three likely stores, and each knows when it last
heard from it. An agent takes a name only when every store that answers agrees. It then picks a *tenure*: cluster time in
milliseconds, above any that the stores know, with ten random bits. Runs count up within the tenure with no network at all.

Stores are not a quorum, so two agents on either side of a partition can both believe that they have a name. That costs
frames of the older tenure, as `source_ended`, but never mixes two cameras' frames in one run, and the first store that
hears both settles it.

## What we nearly missed

- A run id made from the time alone would let an agent that was cut off, and whose encoder restarted meanwhile, come back
  with a newer run than the spare's. Hence tenure first, count second.
- After all nodes restart, nobody has heard from anyone, and a waiting spare could win the race to reconnect. A store
  refuses new claims until it has listened for 2 s, also after a pause of its own. That runs beside the election, so it adds
  nothing to a cold start.
- Consecutive ids within a tenure turned out to matter to readers too: they show that a whole short run is still in a
  backlog.
