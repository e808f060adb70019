# `ingest` took a steady tone's datagrams for doubles

## Found by
A model that tested the media commands.

## How it showed
A 1 kHz tone as MP2 over UDP kept 200 of its 500 frames, and no loss was named.

## Cause
ffmpeg's PES packets of sound are often 16 TS packets long, so the counters repeat, and equal frames give equal datagrams. Any datagram that equalled one of the last eight was dropped, unless it was filler.

## Fix
It is kept if its counter follows on and it has the same place in its PES packet as its twin had in an earlier one.

## Test
`Datagrams.EqualPartsOfEqualFramesAreNotTakenForDoubles`.

## What was tried
Trusting the counter alone would let a true double into a large picture, whenever it came 16 packets late.

## Cost
None.
