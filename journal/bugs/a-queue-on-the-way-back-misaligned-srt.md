# A queue on the way back to an SRT encoder misaligned its camera

## Found by
A model that tested the clients and connectors.

## How it showed
With a declared delay and 60 ms more on the return path, pictures were in groups while 29 ms early. An encoder that called during 4 s of congestion and loss stayed 25 ms late for good.

## Cause
After its first second, `ingest` took libsrt's delivery time less the latency for the arrival. libsrt moves that time by half of any change in the round trip.

## Fix
With a declared delay, the buffer is watched for good. A round trip that grows while messages wait as long as before shows a queue on the way back. By up to half of that queue, the watched arrival then overrules libsrt's. The same run is now within 0.5 ms.

## Test
`SrtArrivals.LossAtTheStartDoesNotHideALateHandshake`, and `SrtArrivals.AQueueOnTheWayBackMovesNoArrivalAndAShortOneOnTheWayHereIsStillHidden`.

## What was tried
Taking only watched arrivals is simpler, but each short queue or retransmission would then make frames late, which SRT's latency is there to hide. Under so much loss that every message waits for a repair, the queue is underestimated.
At first a queue was forgotten as soon as it had gone. libsrt moves seconds later, so short queues that came again and again put a camera off air. One now counts for 40 s.

## Cost
Such an `ingest` wakes every millisecond. Its CPU was not measured.

## Under heavy loss
A wait for a repair passes for a queue on the way here, which hid one on the way back. Where a spell's missed packets, at a round trip each, could have held up every message, half of the round trip's growth is now added to the frames' bound for 40 s. The test is `SrtArrivals.SuchAQueueIsADoubtIfEveryMessageWaitsForARepair`, which is a model of libsrt.
Taking the watched arrival there would make frames late, and so `unsynced`, on any congested path that SRT's latency hides today. A wider bound leaves them on air, as `assumed`.
