# A second checker, from the protocol page alone

## The problem

Drills and simulations share the product's codec, its output library and one checker. A mistake in the protocol page, or
in a path that the library never takes, passes all of them. So `tests/conformance` was written in Python from the docs, without
reading `src/`.

## What it found

Most findings were on the plain client's path, which the library does not take.

| Found | How it showed |
| --- | --- |
| A plain client that obeyed the age limit could freeze for good | After a resume, the node's first group had a shelf life of about -0.1 ms. The client discarded it, asked again and got the same, 370 times in 12 s. Another froze for 51 s. |
| With keys, a new barrier reported `blind` before its own links were up | The page says to move on `blind`, so a client hopped some 20 times after one failure. Without keys it never showed. |
| Lookup missed a saved frame in a store with part of its bundle | About one frame in 3,600 read back from one disk, while two listed it. |
| After a power loss, groups went from era 2 back to era 1 | Twice within 50 ms. |
| `watch --cursor` waited for the disk at every group | It alone had `slow_output` gaps with no fault. As a recorder it fell 35 s behind. |
| A beat left its 28 genlocked cameras | It ran 2,800 ppm fast for 1.8 s, and one exposure left in four groups. |
| A live output that was away as a camera closed never named its last frames | 6,499 frames of a 12 s show were neither released nor in a gap. An overloaded run hit it by chance, and the part `ending` now aims at it. |
| With keys, a plain client's failover does not fit in 100 ms | In 12 of 12, with no node short of a core, the client took 59 to 66 ms and the new node 41 to 76 ms more. |
| The page did not describe keys | No outside client could have reached a cluster beyond loopback. |

## Telling a busy machine from a fault

| Tried | Result |
| --- | --- |
| `nice -10` for the whole run | No use. The kernel shares cores by session, so some 30 processes got one share. Nodes waited for a core for 66 to 69 s of a 76 s run, at a load average near 70. |
| A session for each process | 8 to 10 s on the same plan, at a higher load average. Kept. |
| Wider limits on a busy machine | Not built: they would be wider on a quiet one too. |
| Each process's wait for a core, from `/proc/PID/schedstat`, as a pause of that process | Kept. It excuses just what a real pause would, so one starved node excuses nothing. Blocking on a disk is not counted, which is how the cursor's writes were caught. |

The price is that a starved run proves less. The verdict therefore judges the record without starvation first, and prints
how many misses only starvation explains.

## Wrong guesses in the checker

- It placed a subscription's ends by true time. A new era moves instants by 10 s, so 139 frames that were outside
  looked missing. Frames are now placed by their own instants, which also removed a margin of 9 ms at each end.
- It started a new reader with each restart of `watch`, and so timed Python's start as a frame's age: 1,614 ms.
- It waited for every output's first group before capture. A recorder waits 75 s for open cameras with no frames, so each
  run took 75 s longer.
- It first gave namespaces routed loopback addresses, to do without keys. That hid the `blind` fault above.
