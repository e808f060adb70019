# A failover on a path that loses packets

This was measured with CUBIC and frames sent a fixed time ahead. Stores now [send by deadline](../docs/architecture.md#one-failover).

## Problem

On cloud machines, Kestrel held with no fault, but switchers lost frames while a node was cut off. Retransmitting without backing off
(64d09fe) was meant to cure that, and did not: seven partitions of 1.5 s still cost 5,468 frames.

We logged each link's lag at the outputs, and `ss` at the nodes. Some pairs of machines carried 5 Gbps and others 1.1. Under load the
slow paths had a round trip of 25 ms and lost 1 to 2% of their packets, which held one CUBIC connection to about 230 Mbps. With a
node away, a switcher needs 192 on each of two, and more to catch up. Two of our rules then made it worse:

- A queued link kept its cameras until the queue was a second long, which is past the lead.
- A link that was silent for 40 ms counted as failed, and a retransmission takes about 50. Its whole queue was fetched again, and all its
  cameras moved at once. We saw 48 of 48 on one connection.

## Options

The simulator's links have no congestion window, so for this comparison we gave them one, fitted to those readings. It was not kept.
These are frames that missed their due time, summed over six seeds, with six switchers and partitions of 1.5, 1.5 and 8 s:

| Change | 1% loss on every node | 1.5% | 4% on one node |
| --- | --- | --- | --- |
| None | 84,186 | 618,502 | 11,667 |
| Silent only after 120 ms | 4,559 | 188,567 | 62,993 |
| Move cameras off a queue by degrees | 88,017 | 493,977 | 7,311 |
| Both | 3,722 | 144,701 | 10,299 |
| A second connection to each store | 0 | 0 | 0 |
| All three | 0 | 0 | 353 |

The second connection does most. At 3.5% on every node it alone still missed 140,612, and with the other two 163. Patience alone is harmful where
one path is bad, since nothing then moves cameras off it. Moving them twice or four times as fast sent more frames twice, and missed more on evenly bad paths.

On real machines, with the same three partitions, the versions took turns on three clusters of three nodes:

| Version | Runs of six that lost frames | Frames withheld | Node cores |
| --- | --- | --- | --- |
| Before | 3 | 1,608 | 1.32 |
| All three changes | 1 | 53 | 1.37 |
| That, with the kernel pacing each link | 3 | 461 | 1.43 |

We had guessed that unpaced bursts caused the loss. Pacing did not help.

## Choice

All three, with 100 ms for silence, so that a dead link never looks queued for longer than a source's usual grace. Only live outputs
take the second connection, which halves its cost. Each further connection takes more cameras, so 240 cameras need four, not ten.

None of this was enough with 14 outputs on each machine, which then took in 2.7 Gbps, and ten shows failing over at once. There,
nine runs in ten lost frames before these changes, and nine in ten with the second connection and the moves by degrees.
