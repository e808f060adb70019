# Frames that agents resent after a node's death held up new ones

## Found by
A model that traced Kestrel at 17 ms after its encoders.

## How it showed
About 150 ms after a power loss, one exposure took up to 25 ms to reach its outputs, and missed its group.

## Cause
Agents send the dead node's unconfirmed frames to a third store. Where both holders send, that store is a source already, and passed them all on: nine exposures at once, which every output had.

## Fix
To a reader in haste, a store gives only notice of a frame that came too late for it, and over 25 ms after it left its encoder. An output that does lack it fetches it.

## Test
`resent-frames-hold-up-new-ones.toml`.

## What was tried
Resending the newest frame first would make the rest notices too, but a disk that is behind takes frames in order.

## Cost
A late reference that was held up on an agent's uplink takes one more round trip.
