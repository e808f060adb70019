# `check` said ready, though one node's failure would take the show off air

## Found by
Models that tested the operator's tools.

## How it showed
`check` passed, one node was killed, and some 75 s later cameras went dark. There were three ways: two of five seats were retired with no spare, a firewall dropped UDP between the two seats that did not conduct, or it let a machine's probes reach only the conductor.

## Cause
`check` counted the nodes that answered `check` itself. It knew neither how many seats the election counts, nor who hears whom over UDP. A clock that was content with one node never asked another.

## Fix
Each node reports the number of seats, and those whose votes it could count. `check` leaves out each seat in turn, and looks for one that would still hear a majority.
Every sixteenth probe of a content agent goes to another node. If none has replied for 8 s, its clock reports a problem although it is certified, and status shows that.

## Test
`Preshow.CountsTheSeatsOfRetiredNodes`, `Preshow.SeatsMustHearEachOther…`, `Preshow.ALockedClockThatHearsOnlyOneNodeFails`, `Members.ANodeTellsWhoseVotesItCanCount` and `Clocks.SaysSoWhileOnlyOneNodeAnswers`.

## What was tried
These were weighed on paper. A list of answering nodes in the agent's report cannot be added, since that report is nested in the node's.
Using the other nodes' answers for the time would let a follower whose clock has stepped spoil agents that never needed it.

## Cost
A node's report has an appended field. An agent's usual node gets 6% fewer probes. A blocked path shows only after 8 s, and an output's probes are not examined.
