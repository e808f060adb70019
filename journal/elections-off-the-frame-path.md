# Elections stay off the frame path, and the lease needs no disk

**Problem.** The cluster needs one definition of time, and so one leader. An election takes over a second, and the goal for a
frozen picture is 16.7 ms. Nodes also return with empty or old disks, which breaks what Raft assumes.

**Decision.** The conductor decides nothing about any frame. It defines a line (cluster time), and publishes beats long before they
apply. Agents extrapolate both. In `tests/scenarios/conductor-after-conductor.toml` the conductor loses power every 6 s; over 40
seeds the worst picture freeze was 3.87 ms, which is that show's usual hand-over lag for free-running cameras. With two of three
nodes off for 30 s (`majority-lost-and-regained.toml`) every seed kept its era.

Since nothing waits for it, the lease can be slow and plain: 1 s, with no log.

| Question | Passed over | Chosen |
| --- | --- | --- |
| Transport | TCP links. After a silent fault they back off for seconds, and hide which direction is broken. | Datagrams that echo the receiver's stamp. One rule stops replays, proves both directions and times the lease. |
| Remembering votes | A file, which an old disk would falsify | A restarted seat waits out a lease |
| Epoch numbers | A counter. If B and C elect epoch 5, B restarts and C is cut off, A and B elect a second epoch 5, and agents prefer the dead one's views. | The cluster time at which the conductor took office, which rises whatever is forgotten |
| Who stands | Random timeouts | The seat that knows the time best. Votes still decide; the ranking only saves split votes. |
| Views | In the beacons, which 100 members outgrow | One link from each node. Beacons show when it has fallen behind, and it is then replaced. |

These were weighed on paper. The lease then passed `Lease.SurvivesAnyMixOfFaults` (150 random kills, pauses and one-way cuts a
seed) on 400 seeds with never two leaders. Every failure that the test found was in continuing the time: see
[eras and handovers](eras-and-handovers.md).

**Limit.** A seat is a name. If a seat and its replacement run at once, and the other two seats cannot hear each other, each side has a
majority. Ruling that out takes a stored, agreed list of members, which is the log that this design avoids.

## The resulting rules in full

On a simulated LAN, `conductor_tests` holds these limits.

| Event | A new conductor within |
| --- | --- |
| Cold start | 2 s |
| The conductor drains | 0.4 s |
| It dies, pauses or is not heard | 1.5 s |
| It is heard but cannot hear | 2.5 s |
| Its round trips take over 4.8 ms, and another seat's have not for 3 s | 8 s, and an election |

**Members.** A node joins by calling the seats. It is `absent` after 1 s of silence, and stays listed until it drains for good, since it may hold history. Its seat then passes to a member
that has none. A silent seat is never given away, since it may still be voting. An empty seat still counts, so five seats need four members to survive a failure.

**Time of day** follows the conductor's wall clock to about 5 ms, by slewing. A frame's timecode never changes. A new conductor whose wall clock is over 250 ms off keeps the old time of day.
