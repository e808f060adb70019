# A delay chosen from `ingest`'s figure lost nine pictures in ten

## Found by
A model that ran two show days by the manual.

## How it showed
With B-frames, `ingest` printed 401 ms, while frames reached a node after 670 ms.

## Cause
It printed the delay of a bundle's quickest frame. The earliest picture waits for the whole bundle, and for the start of the next.

## Fix
It prints the longest time from capture to the agent from 3 to 6 s into a run, and prints again if that grows by over 20 ms.

## Test
`CameraRun.TellsTheDelayOfItsSlowestFrame`.

## What was tried
Counting from the run's start printed 677 ms for an encoder with no delay, which was the start's own wait.

## Cost
None.
