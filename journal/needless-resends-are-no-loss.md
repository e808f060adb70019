# Needless resends are no loss

## Problem

About 1 explored show in 500 lost frames that had a second to spare, with no fault at all, on nodes with links of 25 Gbps. Each had a heavy camera that began after some light ones.

We first blamed BBR's probe of the round trip, since the output's links stood still for just over 200 ms. A trace of the sockets showed a pacing limit of 2 MB/s instead, which the output itself had asked for.

A quiet link carries two small messages at a time. The reader's kernel puts off its acknowledgement, and after 2 ms the sender's kernel sends the last packet again, in case it was lost.
So a third of the link's packets were resent before the show began. Once light cameras had lifted it over 50 kB/s, that counted as an overfilled link, which is paced at 1.4 times its cameras for a minute. The heavy camera's first keyframe then took 1.2 s.

## Options

| Option | Result |
| --- | --- |
| Raise the rate under which loss is ignored | Not tried. That limit was already a patch for this, and the loss is remembered for 3,000 packets whatever the rate. |
| Count only resends that were needed | The receiver reports each packet that came twice (D-SACK), and Linux counts those reports. The three shrunk shows pass, and no other scenario changed its verdict. |

The count never falls, since its readers take differences. So it is too high by the resends that were on their way at one moment, which is one packet on a quiet link.
The simulator's TCP now reports duplicates too. The effect was traced only there, and not on a real LAN.
