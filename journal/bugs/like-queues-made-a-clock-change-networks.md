# Like queues made a clock change networks

**Found by** a sweep of the simulator, with `--networks` and seed 150400118.

**How it showed.** The verdict said that saved frames were neither released nor named in a gap. Both networks of every node had a queue for 80 s. After 54 s the conductors resigned one after another, the time jumped by 40 s, and frames were `unsynced` for 25 s. With one network, the same queue cost nothing.

**A wrong guess.** It looked like a silent loss in the complete output, and was none. The record shows that those frames came after their camera's drop. The checker expects no jump without a node's fault, so it put the drops up to 40 s too late. A trial that kept it from doing so left only the jump in the verdict. That trial was not kept, since it could also have excused an output that dates an add in the future.

**Cause.** A clock changed its usual network whenever the other's quickest answer of a second was 1 ms better. Behind like queues that is luck, so it changed every few seconds. Each change makes the floors begin afresh, so none ever formed, and the clock coasted until its bound ran out.

**Fix.** If the other network is queued too, it must also be twice as quick.

| Three nodes, both networks queued for 80 s | Changes of network, before and after | Frames given, before and after |
| --- | --- | --- |
| 30 ms, and up to 80 more | 80, 0 | 74.8%, 100% |
| 5 ms, and up to 80 more | not noted, 7 | 74.7%, 100% |
| 10 ms, and up to 250 more | 119, 12 | 75.1%, 100% |
| Up to 250 ms, with no standing part | 112, 70 | 100%, 100% |

**Test.** `scenario.both-networks-keep-a-queue` failed with 12 of 12 seeds before, and passes with all 12. So do 130 drawn shows with `--networks`.

**Cost.** A clock can stay on the longer of two queues. Answers by either network still limit its time.
