# A longer path passed for the output's own queue

**Found by** traces of `lan_turns_far_and_lossy` and `path_that_lengthens`.

**How it showed.** An output's path grew longer and lossy. Its new connections had room, yet pictures froze for seconds.

**Cause.** A link's distance was the least round trip since it opened, even after it had gone on by a new connection. So all links seemed to lag, which means a full link:
the output asked for no padding, allowed no round trips for repairs, and ended its trials before TCP could follow them.

**Fix.** A link that is renewed takes its present round trip for its distance. If that was a queue after all, the first quicker answer corrects it.

| Show | Before | After |
| --- | --- | --- |
| 60 ms and 1%, 60 seeds | 15 fail, 5 of them first by a freeze of over 2 s | 13 and 1 |
| 100 ms and 5%, 24 seeds | All fail, 11 by such a freeze | All, and 7 |
| 300 shows of `--paths` | 9 fail | 9: seed 186 now holds, and 238 withholds frames, which was not traced |

**Test.** `tests/scenarios/longer-path-is-no-queue.toml`, which froze for 3.6 s.

**Not kept.** With this fix, renewing links that lose nothing cuts the worst freeze of `path_that_lengthens` from 9.2 to 3.6 s in four seeds, which all still fail.
That would also renew links behind any deep buffer, and we did not measure the cost there.
