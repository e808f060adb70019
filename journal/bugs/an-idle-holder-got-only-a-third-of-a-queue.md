# An idle holder got only a third of a queue of fetches

## Found by

`Reader.BothHoldersOfALongQueueAreKeptAtWorkOnASlowPath`, which took 16.15 s against a limit of 16 once two lines of work were joined.

## Cause

A holder that is delivering gave up requests only until the other had half as much. The other then ran dry, and on a path of 240 ms needed over a second to speed up again.

## Fix

It gives them up until the two are equal. The age of the other's queue already keeps requests from going to and fro. The test takes 14.8 s, with 25 moves in place of 27.

## What was tried

We first suspected the nodes' estimate of their wires, but that code had not changed. Each holder does carry only about 0.8 of its 1.25 MB/s there, which was not traced.

## Cost

None was seen in 50 scenarios of recorders and replays, or in 12 seeds of `node-dies-while-replays-catch-up`.
