# Second copies can keep full links full

**Problem.** With the nodes' links capped at 3,200 Mbit/s, about 83% load, a five-minute drill of Kestrel withheld 34% of its
timely frames from the second second on. The clocks were fine. The simulator did the same once a 2 s throttle had made a backlog:
17,423 changes of source in 30 s, and no recovery.

**Cause.** An output fetched a frame from the other holder once it was 100 ms behind that holder's notice. When every link is
queued, one is always ahead of another, so each queue was sent twice, and that kept the queues.

**Change.** A link that is still delivering gets its own lag as extra grace, and is not passed over for one that lags nearly as
much. A silent link gets none, so failover is as before. The simulated run then recovers, with 1,203 changes of source
(`tests/scenarios/full-links-recover-from-a-backlog.toml`).

**Not solved.** At 2,900 Mbit/s the simulated run still does not recover (7,820 changes), and the drill, on a machine with a load
average of 70, still withheld 25%. Fetching only over a link that has had no queue for 5 s cut the changes to 2,091 without
curing it, and was left out. A change of source still fetches the old source's whole queue again.
