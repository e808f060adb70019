# A recorder that died just after its first cursor lost its hold

## Found by

A model that tested the libraries and the gateway.

## How it showed

1,344 saved frames expired on disks with room. After `last()` with no close, the hold stayed open.

## Cause

Both calls only queued the new hold, and nothing ran the loop.

## Fix

The first `cursor()`, and `last()`, wait until two nodes have stored the hold, for at most 1 s.

## Test

`test_the_nodes_hold_for_a_recorder_that_dies_with_its_first_cursor`.

## Cost

Each takes a round trip and a disk's write. An output that is cut off then still cannot tell the nodes.
