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
