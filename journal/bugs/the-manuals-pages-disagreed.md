# The manual's pages disagreed with each other

## Found by
A model that listed the promises, and found 30 such places.

## Fix
These now say what the product does, and no promise is weaker.

- The C header: gaps of run 0, `blind`, a complete output's patience, what `problem` says, and when an agent drops frames.
- A second agent's camera is `refused` in the status too. A stalled recorder is not limited by the history, and `record` holds up no camera for another.
- One rack counts as one node, in the promises' assumptions and in the checker's rules. "Timely" is one figure, measured at two places.
- `ring_gb` needs `most_ring_gb` to keep a recording's frames. Exit code 2 includes unfinished work. `finish` only lists what a program that was stopped on purpose lacks.
- A still looks like a hung encoder, and a crash before the clock locks loses 2.2 s.
- The package has the README and the changelog, to which its manual refers.

Three had been mended already: the day's wait for a silent recorder, the changelog's doubled entries, and how to upgrade.

## What was left
The rest are places where the product falls short of the brief, so no wording can mend them: freezes and lost frames on poor networks, starved clocks, broken cameras under shedding, padding, the largest shows, the plugins' repeats, the bytes that `ingest` adds, an agent that has only ever reached one rack, and the older reasons that a plain client gets unless it asks for all. The manual states each, and the promises stand.
The package's manual still has links into the source tree that lead nowhere there.
