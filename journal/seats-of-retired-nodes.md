# A retired node's seat

**Problem.** Seats were fixed by the settings. Add a node, retire a seat, and the cluster again has three members but only two
votes, so one failure leaves it with no conductor. The checker had been taught to excuse this, although the promises hold
through any one node's failure. In a 400 s simulation (add a node at 1 s, retire a seat at 5 s, cut another's power for good at
15 s) it reported that every promise held, while 33.8% of the frames were delivered and the rest were `unsynced`. An 85 s
run of the same faults lost nothing, which is how it stayed hidden.

**Options**, weighed on paper:

- *Every member votes.* A majority then depends on a member list that lives in memory, and two halves can hold different lists.
- *Give away a seat that has been silent for long.* A silent holder may be voting on the other side of a partition.
- *Hand a seat back when its first holder returns.* The old and the new set of voters have disjoint majorities.
- *Pass on only the seat of a node that says it is leaving.* That node stops voting as it says so, and the heir waits out a
  lease, so a seat never has two voters. This was chosen.

The word travels in beacons and not in the view, because a node must know who votes before it can follow anyone.

The same run now delivers 100%, and the checker's excuse is gone. What remains: if a retired node and one seat both restart,
cut off from all who know of the heir, they form a second majority.
