# Complete outputs paused for over 2 s around a node's fault

Drills, the simulator and the conformance suite each showed such pauses, in which no frame was lost. They had three different causes.

## A dead node had the shortest queue

A reader moves a fetch that has waited to the holder with the shorter queue, and shuns the first for 2 s. A dead node soon has no queue, so fetches moved to it, and stayed until its link timed out.

A holder from which no packet has come for 400 ms is now asked last, and its fetches move at once. Tickets follow the order of jobs, so a fetch that has moved passes the read-ahead at its new holder. A holder that is delivering only shares its queue, which keeps both at work on a far path.

Of 24 seeds of the scenario `node-dies-while-replays-catch-up`, 3 failed before and none does now. The drill of 240 cameras was not run again.

## A longer path passed for a full wire

When every node's path grew by 30 ms, the nodes took that for a queue at their own wires, and held recorders to a trickle. A common wait that lasts a second, while live frames fit and the rest have given way, now counts as the path's own.

Of 24 seeds of `longer-paths-are-no-full-wire`, 11 failed before and none does now.

## A camera's time fell in doubt

The conformance part `expelled` always paused for 2.5 s, so we suspected one of the reader's timers. But the pause came 12 s after the node's fault, just as the output reached a planned doubt of one camera's time.

Only aligned frames let the output go on without every machine's watermark. At the first `unsynced` frame it therefore fell back from 2 s behind the present to 4.5 s. A run that has been aligned, and is on air in the present era, now lets it go on, since it supersedes lower runs anyway.
`Waiting.ACameraWhoseTimeFallsInDoubtDoesNotPauseTheOthers` tests that.

## Cost

None was measured, and no format changed.
