# A camera that reconnected over a slower path was aligned wrongly

## Found by
A model that tested the clients and connectors.

## How it showed
After an outage of 9 s, SRT and RTSP came back over a path that was 40 ms longer. Every later picture was in groups while that far off.

## Cause
The end of a connection was taken for the end of its encoder, so the line of quickest arrivals was thrown away.

## Fix
With a declared delay, the timeline outlasts a connection. It goes on if the next keyframe has the same format, and a stamp within 1 s of where the old ones lead. RTSP keeps its count of ticks between sessions. A camera that picks a new clock for each session still looks like one that has restarted.

## Test
`Reconnection.OverASlowerPathIsDoubtedUnlessTheEncoderHasRestarted`.

## Cost
Such a camera is `unsynced` until its path is quick again, or its encoder restarts, as over UDP.

## With fresh stamps
No observer can decide that. `Twins.AReconnectionOverASlowerPathAndACameraThatHasRestarted` gives the same stamps at the same moments for a path that is 40 ms slower, and for a camera that restarted 40 ms later. To doubt both would leave no way to bring a camera back.

That argument left out the round trip, which SRT, RTSP and RTMP all have. `PathGrowth` adds to the bound all that a connection's least round trip exceeds the least of any earlier one by, since all of it may be on the way here. The test is `Reconnection.WithFreshStampsAndALongerRoundTripIsOnlyAssumed`.
libsrt starts each connection with a constant, or with the last one's figure, so its round trip counts only once it has changed. The twins remain for UDP, RTP and a path behind a relay.
The cost: a camera whose way *back* grows by 3 ms is `assumed` until `ingest` restarts.
