# Healthy frames that were called unsynced

About 1 drawn show in 1,000 failed with "nothing was wrong with its clock". We printed every stamp and every verdict on order in six of them, expecting one cause, and found four.

| Seen | Cause | Change |
| --- | --- | --- |
| A locked agent placed no frame for 4 s | Seats were elected 150 ms after a partition healed, before any probe came, and began 3.8 s below the agent's time. Only a lead of 5 s, or a spool, asked for another era. | A clock refuses any era that jumps back, keeps its own time, and asks for the next. |
| A recorder refused a new era's first 4.5 s, in 3 of 60 seeds of one show | It had measured a brief era's jump itself. An agent that missed that era published the next jump with both in it, so the first counted twice. | The output takes its own measurement out of the later one, less 150 ms for the eras' rates. None of the 60 fails. |
| Clocks did not lock for 8 s | An era began, or agents restarted, while every node's link had a queue. No clock can lock then, so the reason was true. | The checker knows that case. |
| An output refused all frames for 10 to 20 s | Every node lost its disk, every agent restarted, and the output was away. The new era began below instants that the output had already handed over. | None. |

For the last, only the output knows the old time. We considered letting its probes ask for a new era, but a guest's key could then make a running show jump. Limiting that to eras whose start no agent measured
does not help, since every show that starts cold has such an era. Nodes could sign the times that they serve, so that an output could prove its claim. That was not built.
