# Racks

## Problem

A copy was any other disk. Among nine nodes in three racks, a quarter of the cameras had both copies in one rack, and two nodes of one host counted as two.
Readers also took any two silent nodes to hide something, so recorders stood still while a rack was down, even with every frame in reach.

The options below were weighed on paper. [Seats](seats-that-pass-on.md) have an entry of their own.

## Placement

| Option | Verdict |
| --- | --- |
| Hash to racks first, and then to a node in each | A rack of one node gets as much as a rack of six, and every camera of an existing cluster moves. |
| Keep the ranking, and have each writer skip the nodes that are too close | Readers look only at the head of the ranking, and would miss the second copy. |
| Keep the hashes, and let domains take turns (kept) | With a host for each node, or one for all, it is the old order, so nothing moves at an upgrade. A camera's first node never changes, which is why racks can be declared on air. |

With only two domains, the first three are A, B and A. If B's node fails, its stand-in is the fourth. An agent also feeds two of the nodes that outputs watch, so it would have sent three copies. There are four candidates in that case.

## When one domain is enough

| Option | Verdict |
| --- | --- |
| Only when the view says that the others are absent | Once two racks of three are gone there is no conductor to say so, and nothing would be saved. |
| Whenever the agent reaches no other | After a cut its links come back one by one, so a whole backlog could be acknowledged in one rack. An agent that starts beside a cut-off rack would also have saved frames that the others know nothing of. |
| At once if the view says so, and otherwise after 5 s, for an agent whose manifest is on disk in two domains (kept) | The wait decides nothing about what is kept, since those frames are in the spool. |

## What a silent rack can hide

Under that rule, a source with saved frames is known outside any one domain, unless that domain conducted alone. So one silent domain hides no *source* if the rest have a majority of the seats.
That lets recorders and `finish` go on. On a single host the one domain has every seat, and the rule is the old one.

It can still hide *frames*: those that were saved while it was alone, or before racks were declared. So `expired` and `lost` go on counting nodes, and frames are `unavailable` instead.
A flag from each node that all its frames are spread would not be enough, since a node that is cut off cannot take it back.

## Status

A single host is a note and not a problem, since scripts take any problem to mean trouble, and the first example in the README would always have had one.

## Where reports go

Agents and outputs reported to two adjacent members. In 2 of 8 losses of a rack both were in it, and status called the process silent for 5 s.

A follower whose two nodes share a domain now calls a third in another domain, and swaps once that one has sent a current view. Choosing by domain from the start would leave it with one node whenever the other domains are out of reach, and it knows no racks before its first view.
When a rack with six of nine nodes stopped, 13 of 30 followers lost both links before this, and none does now.

## Results

In the simulator, at a delay of 100 ms with `timely_ms = 75` unless the show is drawn:

| Show | Result |
| --- | --- |
| `rack-loses-power`: nine nodes, the conductor's rack is away for five minutes and returns empty, and then another fails | Nothing withheld, and a freeze of 0.2 ms |
| The same in 62 s on 6, 7 and 12 nodes, with cameras of up to 60 Mbps and outputs that change cameras | 54 of 54 held. 3 of 18 had withheld frames on an earlier build, which lacked other fixes for short delays. Those were not traced. |
| Two racks, through the loss of the one with fewer seats and then of single nodes | 12 of 12 held |
| Kestrel on 12 nodes at its default delay, through two racks' failures | Held, with a freeze of 3.8 ms |
| `--racks`, and with `--recordings` | 200 of 200, and 100 of 100 |
| `--racks` with `--blackouts`, and with `--scale` | 2 of 80 and 11 of 100 failed. The five that were shrunk fail without racks too. |

Four of the first 200 failed through the checker. Three had a rack under notice of a kill, which it did not count as a fault. In the fourth the last rack lost its disks, so `lost` was true.

Five real nodes of 272142c on three addresses saved 10,646 frames. After the upgrade, with racks, a replay had them all, at once and again with one rack killed.

The drills were encrypted, with 12 cameras on 6 to 12 nodes. Each had three cores of a machine whose load was over 100. All eleven saved every frame and gave it to the recorders, but only two withheld none.

| Where frames were withheld | What is known |
| --- | --- |
| As a rack failed | Not seen. Two runs that were recorded had ten such failures, and no gap at any. |
| In a show's first 0.2 s, on 9 or 12 nodes | It happens without racks too, and before they existed. |
| Within about 2 s of a rack's return | Four nodes that start together filled all three cores for a second, and the drill's own packet switch waited for hundreds of milliseconds. The sampler that showed this added load of its own. |
| Just after a replay began, and once with no event near | Not traced |

With six cores, and a later build, two more drills withheld nothing. `rack-loses-power` had a freeze of 6.4 ms. Twelve nodes that lost a rack five times, and got it back empty each time, had one of 3.8 ms.

On three cores, six nodes lost a rack for the full five minutes, got it back empty, and lost another. They withheld none of 501,516 frames, with a freeze of 4.9 ms.

A further 200 shows of `--racks` found [one bug](bugs/a-reader-began-inside-a-bundle.md), which is fixed. Their worst freeze was 5.9 s, which we noted as accepted by the checker.
That note was probably wrong. The checker reports every freeze of over 2 s where it measures it, and the summary takes its worst figure from failed shows too. On a later build the same 200 shows all held, with a worst freeze of 3.8 ms.
