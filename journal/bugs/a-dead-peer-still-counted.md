# A dead agent kept its name, and a dead store its share of a trial

Both were found by exploring new seeds. In each, a process went on counting a peer that it could have known to be doubtful.

## A restarted agent's frames went off the air

A machine lost power for 45 ms, and a node then paused for 1.5 s. The new agent asked for its camera's name. It allows stores 2.5 s to notice that its predecessor is dead, but a store counts silence only while it listens. So that one still said `taken`.
The agent saved its frames off air, and live outputs neither got nor named them. This happened with 39 of 150 seeds.

A store now says `too_soon` to a namesake if it has lately been paused, or has not heard the owner for a second. Only an owner that it hears makes it say `taken`. None of the 150 seeds fails.

The first fix covered only pauses that a store notices, which are those over a second. After a shorter one it reads the dead agent's last frames late, which should have the same result, though 250 seeds did not show it. A longer wait at the agent would only have moved that edge.
The test is `agent-restarts-and-a-node-pauses`.

The checker was right to call those frames missing, since no scenario has two machines for one camera. It still misjudges a run that goes off air for a wrong time of day, as `checker_misjudges_an_off_air_run` shows: its ledger takes a camera's run numbers to rise.

## An output shed cameras for 4 s after its shortage

An output that reads both holders never misses a frame when one dies, so the dead store stayed its cameras' source. In a later shortage, the trials gave those cameras' share of the padding to the dead link.
The working link was asked for 0.31 MB/s of a pace of 1.30, and so seemed full for as long as no frames came. This happened with 30 of 150 seeds.

The share now goes to a holder that answers, and none of the 150 fails. The first guess was the patience after a relapse, but a trace of each trial showed that it was never set. The test is `shed-cameras-have-a-dead-source`.
