# A dead node had the shortest queue

## Problem

In a drill of a quarter of finals day, a replay got no frame for 2.4 s after a node lost power. We had seen the same with a recorder, only at short delays, and took it for a matter of real CPU.
The simulator repeated it on the first try, with pauses of 2.6 and 2.2 s. Each ended 3 s after the loss, which is when a link times out.

Beside an output with a short delay, a node limits the rate of recorders and replays, so their fetches queue. A reader moves a request that has waited to the holder with the shorter queue,
and shuns the first for 2 s. The dead node soon had no queue, so requests moved to it. Each move doubles the wait before the next.

## What was tried

| Each change adds to the last | Longest pause in the 3 s after the loss |
| --- | --- |
| Before | 2.64 s |
| A holder from which no packet has come for 400 ms is asked last, and its requests move at once | In a smaller show, 2.01 and 1.31 s became 0.63 and 0.61 |
| Tickets follow the order of jobs, so a request that has moved passes the 2 s of read-ahead at its new holder | 0.53 s |

Silence goes by packets and not by messages, since one large frame can take longer than that to cross a narrow link.

Twelve replays on nodes' links of 300 Mbps had paused for up to 7.6 s, and still did for 2.6 s. A group waits for one fetch of each camera, and each fetch was a second of frames.
With a quarter of that, and [less moving of requests](far-fetches-went-to-and-fro.md), the pause was 1.4 s. Those two were not measured apart.
