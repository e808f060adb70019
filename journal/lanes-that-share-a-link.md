# Lanes that share a link

## The problem

[The lane](the-live-lane.md) was tuned as one sender on one path. Most of what it still withheld came where several of our own senders met at one narrow place, and each took the others for strangers.
We found that by printing each lane's pace, train rate, round trip, window and losses every 50 ms, in the simulator and over real packets.

Unless stated, figures are failing seeds in the simulator, with one change switched on and off in the same build.

## Stores at one output

Each store's trains passed at the link's full rate, so each took a window for the whole link. It then read the others' queue as foreign traffic, and allowed itself four times as much. Three stores filled 100 ms of buffer.

Only the output knows whose packets those are. Its reports now say how many bytes its other lanes have brought. A store takes that time out of its window, and out of the queue that it blames on others.
If each gave up all of the excess, three would swing against each other, so each cuts only its own part. We reasoned that out, and did not build the other way.

| Show | Before | After |
| --- | --- | --- |
| Cameras are added on 48 Mbps with bursts of loss | 13 of 30 | 1 of 30 |
| Two cameras of 250 Mbps, 20 ms, 1% loss, a node dies | 3 of 12 | 0 of 12 |

The same count tells an idle lane what the link has carried. Its first window had been for 80 Mbps, which cost a round trip just as it took over. At 60 ms and 1% loss, that show failed 4 of 10 before and 1 of 10 after.

At 60 ms and 5% it still fails 10 of 10. Parity on the last two rounds of repair, even while frames wait, cut the lost frames from 732 to 439 but saved no show, and made no clear difference on the easier paths. We dropped it.

## An agent's lanes

After an outage on a far uplink, they overflowed its 30 ms of buffer for two seconds, and each loss cost a round trip.

| Change | Shows with gaps | Mean of the acknowledgements' p99, ms |
| --- | --- | --- |
| None | 3 of 16 | 996 |
| Reckon a queue of 7 to 17 ms, where it was 10 to 34 or more | 0 of 16 | 875 |
| Also lower the reckoned rate when packets meet a longer queue | 0 of 16 | 866 |
| Also parity on repairs | 0 of 16 | 868 |
| Also count a lost piece's wait as the lane's | 0 of 16 | 865 |

So we kept only the first, and that was a mistake: over real packets 7 of 12 runs still withheld frames. One hiccup had bunched a train, and the best rate, which was kept for many seconds, said 71 Mbps on a link of 50.
The simulator has no such noise. Now the reckoning rests on the third best of eight samples, and moves by 5% either way as packets meet less or more queue than it foretold. Then 0 of 6 real runs failed, with a p99 of 839 to 923 ms. On busier cores, 2 of 4 later runs still withheld 14 and 77 frames.

On a throttled uplink, the lane with the oldest live frame could sit at its least window, since a busy lane is woken by its reports and took the room first. Lanes now give way to one that has waited 20 ms longer: 6 of 16 failed, then 1 of 16.

## A recorder on the same machine

A gateway shed cameras on a link of 1.85 times their need. We first blamed its shallow buffer. In fact one of its clients was a recorder, whose BBR took half of the link.

| Option | Timely frames withheld, of about 6,900 in 18 s |
| --- | --- |
| Nothing | 2,429 |
| A node holds back recorders on a machine while its own live frames for that machine wait | 309. The recorder moved to a node whose lane was idle, and took the whole link each time that it was let go. |
| **The output sets one pace for its machine's recorders, at all nodes** | 0 |

Nodes tell the output what they send those recorders. Once live frames have waited for 150 ms, it leaves them what its cameras do not need, and raises that slowly. It sheds nothing while they are giving way.
Recorders on other machines behind the same line are not covered.

## A small link with a shallow buffer

A short output sets its stores' pace, and judges the link by what arrives. Lost packets counted against that pace, so with a third of them lost, each trial found a third less room. On 22 Mbps it ended with 1 to 2 Mbps of cameras.
Lost packets now give their time back: 4 of 4 failed, then 0 of 6. Adding up small samples, to notice an overflow sooner, failed 2 of 6 and was dropped.

## A router that limits only UDP

| Option | Judgement |
| --- | --- |
| Try TCP whenever the lane is short | Every truly small link would break its kept cameras for the trial. Not built. |
| Look for loss with no queue | A buffer of 1 ms looks the same under real jitter. Not built. |
| **Send a few packets by TCP beside the lane's** | A small link drops them too. Where twelve should have been lost and at most one was, the link moves to TCP. It returns if TCP stays behind for 3 s. |

## Padding for stand-ins is gone

An output that waited for one node asked the other holders for padding, since an idle TCP link shows nothing of its room. After a failover on full wires, that asked for 116 Mbps from a node with none to spare.
Without it, three such shows had 7,562 breaches in place of 12,812, and no test failed.

## A hot camera spreads sooner

With these changes the busiest holder of a hot camera sent 810 Mbps, where its test allows 800. The old code had passed by luck: three seeds gave 683, 1,008 and 866. Most of the excess is the backlog that builds before other nodes relay.

| Change | Mbps, on the same seeds |
| --- | --- |
| None | 810, 882, 851 |
| Outputs move three times as readily | 904, 810, 812, and one show failed |
| They move even if their own link seems full | 724, 861, 745 |
| **Spread after 90 ms of frames, where it was 300** | 646, 570, 729 |
