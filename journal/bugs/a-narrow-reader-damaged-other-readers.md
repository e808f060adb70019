# One reader behind a narrow interface damaged other readers' streams

## Found by
A model that tested the clients and connectors.

## How it showed
With one reader of 8 Mbps behind an interface of 4 Mbps, 3 to 6 of 48 others had nearly every picture damaged.

## Cause
The readers of a lane share a UDP socket, which had libsrt's 64 KB. Packets in an interface's queue count against it.

## Fix
Each lane asks for 8 MB, which is more than a usual interface's queue. The package already raises `net.core.wmem_max` that far.

## Test
`SrtPort.EachLaneHasRoomForAnInterfacesWholeQueue`.

## Cost
None.
