# When a node dies, agents do not send its frames again

**Problem.** With the node that keeps time killed at Kestrel's load, one output lost three frames, and with them 100
more up to the next keyframes. The simulator showed nothing.

**Wrong guesses.** First a race in the barrier's change of source, then a retransmission timeout on loopback. Logging how
long each store took to answer each output showed the cause: for up to 2 s after a kill, the *survivors* answered every
output 100 to 330 ms late. Agents were sending their last 1.4 s again, at three times the show's rate, to bring each
frame back to two copies. That landed just as the outputs turned to the survivors. The simulator gives a node no CPU
cost, so it could not see this.

**Choice.** A frame that was acknowledged, and that one working store still has, is left to the stores' paced repair. An
agent still resends at once a live frame that no working store has.

Seven kills in 30 s at Kestrel's load, one run each:

| | Resending | Left to repair |
| --- | --- | --- |
| Slowest answer to an output | 331 ms | 130 ms |
| Answers slower than 70 ms | about 5,300 | 16 |
| Acknowledgement, p99 | 1,611 ms | 115 ms |
| Largest node | 831 MB | 431 MB |

The price is that frames from the last 1.4 s have one copy in memory, so a second silent failure in that time costs
more. The promises cover one.
