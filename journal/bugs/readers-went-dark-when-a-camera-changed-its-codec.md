# Readers went dark when their camera restarted in another codec

## Found by
A model that tested the connectors.

## How it showed
A reader of the router got no picture from then on, but stayed connected, and the route that would have rescued it was refused.

## Cause
The picture moves to another PID, which a running reader does not look at. Only such a move of sound was noticed.

## Fix
The move is logged, and the router and a live `serve` hang up on their SRT readers.

## Test
`tests/media/test_new_codec.py`.

## Cost
A reader of `serve` loses its other cameras too, until it has called again. A reader of a pipe or UDP cannot be hung up on.
