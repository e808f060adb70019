# Large frames outran the warm heap

## Found by
A model that traced a camera of 2 Gbps at 17 ms after its encoder.

## How it showed
One frame in eight was late. A node's reads took 14 to 20 ms, with two or three page faults each.

## Cause
The threads that warm a node's heap keep ahead of the pool's allocations. Frames over 1 MB bypass the pool, so the loop touched each fresh huge page itself.

## Fix
They move the warmers on too.

## Test
`framealign drill scenarios/one-frame/intra.toml`, by hand, since only real memory shows it.
