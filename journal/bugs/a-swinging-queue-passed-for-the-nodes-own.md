# A swinging queue passed for the node's own

## Problem

With others' traffic adding about 140 ms to every round trip, a recorder of 120 Mbps needed 110 s for a show of 20 s. 7 of 20 seeds broke a promise, five of them by a pause of 2.1 to 3.2 s.

## Cause

A node sends less while its links' bytes wait, and learns that a wait is others' once it has stood still for a second. This one swung between 0 and 300 ms, and never did.
So the node lowered its allowance by an eighth every 300 ms, down to its floor of 1 MB/s, and stayed there.

## Fix

A node's own queue shrinks once it sends less. So a queue is foreign if, in two spans of 1.5 s, it was there for three quarters of the time while live frames fitted, and its peak did not fall.
The node then allows for that peak, and forgets it only as the peaks fall. All 20 seeds now hold, and the recorder ends with the show.

The same cause left heavy recorders minutes behind on congested nodes that kept losing power. That show failed with 5 of 8 seeds at cd358aed, and now with none. Only the seed that drew it was tried just before and after this change, and it passed only after.

We declined to tolerate a quarter of the shortest delay as a queue. The node's own could then take a live frame's whole margin.
