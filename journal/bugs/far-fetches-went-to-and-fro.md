# A far reader's fetches went to and fro

## The problem

An explored show with congested nodes closed its complete outputs minutes behind. It had nine faults, and the restarts of its nodes were blamed. They were not needed: with two cameras of 150 Mbps and others' queues that made the round trip about 140 ms, an output took 139 s for 20 s of the show.

A fetch moved to the other holder once it had waited 200 ms more than twice that one's queue, and the first holder was then shunned for 2 s. On such a path, the first fetch often takes that long. So one store got the whole queue of 30 MB, and the other's was empty.
After 2 s all of it moved there, and what was on its way was thrown away. Only one link ever worked, and each had to speed up afresh.

## The options

These are single runs of that show unless several figures are given. Others' traffic makes them vary widely.

| Rule | Seconds | Moves |
| --- | --- | --- |
| As it was | 139 | 1,637 |
| Never move, which would wait 3 s for a dead node | 30 | 0 |
| Expect the other holder to be as slow as it last was | 95 | 386 |
| A holder that is delivering only shares its queue, until the other has half as much, and is shunned only if it loses all of it | 43, 48, 61 | 103 to 142 |
| Both of those | 64, 33, 58 | 76 to 156 |

The fourth was kept. The third was a wrong guess: a wait that ends in a move says little of how long the store would have taken.
A path that was merely far had never been slow. The second cause is the nodes' estimate of their wire, which takes others' queue for its own. With that estimate never lowered, the show took 23 s.
