# A seat that restarted behind a queue began an era that no clock could lock to

## Found by
A model that explored simulated shows (seed 96001280).

## How it showed
The only seat restarted, and its link then had a standing queue. Five seconds later healthy cameras were `unsynced`, until the queue cleared.

## Cause
The seat could not learn the time from the other node through the queue, ran out of patience, and began a new era. Agents left a time on which they could have coasted, for one that the same queue kept from them.

## Fix
A seat with no time counts its patience only while its link is clear, for as long as some peer can teach it.

## Test
`only-seat-restarts-behind-a-queue.toml`.

## What was tried
Letting agents refuse the new era was weighed on paper. Those that can lock to it would then leave the others behind a jump.

## Cost
Such a cluster has no conductor until the queue clears, or until the peer's bound is too wide to learn from. A longer queue still ends in a new era, and `unsynced` frames.
