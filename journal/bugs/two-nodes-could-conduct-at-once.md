# Two nodes could conduct at once

## Found by
The models that wrote the election, by reasoning; the journal had both cases as limits. A model that tested the operator's tools found the namesake that says "ready".

## How it showed
A seat and a second node of its name were on two sides of a partition, each with one other seat, and both sides had a majority. So had a retired node and one seat that restarted while cut off.
Without any partition, a cloned node was no member and took no frames, but its `/readyz` was 200.

## Cause
A seat was only a name, and so was a member. Heirs were only in memory.

## Fix
A seat votes only from the address that the view lists, or that the settings give until a view moves away from it. A new address counts once there has been a conductor for 2 s after the move, which takes a majority without it.
Each node keeps the seats' holders on disk, unless its settings have since been changed to other seats. It also keeps the address that each seat last moved away from, and gives that no vote. Before that, a plain restart of one seat did as much harm as wiping it. A node that is listed at another address is not ready, and its log says why.

## Test
`Members.ASeatAndItsNamesakeDoNotVote…`, `Members.ARetiredNodeAndOneSeatAreNoMajority…`, `Members.ASeatThatRestartsStillGivesAReplacedNodeNoVote`, `Heirs` and `Readiness.ANodeIsNotReadyBecause…`.

## What was tried
Counting the new address at once was weighed on paper. The conductor can miss the old node in the last moments of its own lease, and would then carry on with the namesake alone.

## Cost
A replacement at a new address votes 2 s later, and not at all until a majority has admitted it, unless the settings name that address.
A wiped seat beside the namesake or a retired node still made a second majority, until [blank disks lost their vote](../a-blank-disk-does-not-vote.md).
A seat that goes back to an address which it has left votes only once a majority has admitted it again.
