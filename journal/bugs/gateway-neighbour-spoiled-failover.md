# A gateway's client with a short delay spoiled another's failover

## Found by

A model that tested the libraries and the gateway.

## How it showed

Cameras buffered 1.26 s, and a monitor watched them at a delay of 60 ms. A switcher on the same gateway lost timely frames whenever a node paused.

## Cause

The shortest delay led, and the others' requests waited for it. Stores put off their news of frames that are long overdue for a reader, so the leader failed over late.

## Fix

An output does not lead a camera whose recent frames all left their encoder after they were due there.

## Test

`GatewayTest.ANeighbourForWhichEveryFrameIsOverdueDoesNotSpoilAFailover`. The first test went with `SharedCamera`, when a relay inside the gateway replaced it.
`GatewayTest.ANeighbourThatLeavesWhileANodeAnswersNoRequestCostsAnotherNothing` guards that class's other fix for a failover. Neither new test has been seen to fail.

## What was tried

Going by the latest frame was rejected, since the lead would change with every slow keyframe.

## Cost

None.
