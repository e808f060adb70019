# A live output that resumed called saved frames `lost`

## Found by

A model that tested the libraries and the gateway.

## How it showed

A live output of a camera that buffers 2 s stopped for 3 s, and went on from its cursor. It called frames `lost` that a replay then gave.

## Cause

Where a hole ended in a frame that had left its encoder late, the output could not tell whose fault the part inside its own lapse was. It [used `lost` for that](../whose-fault-a-gap-is.md#three-answers).

## Fix

That part is `slow_output`, which the manual defines to include frames that fell due while no node could be heard. Once the encoder is known to be slow, its frames are `late` as before.

## Test

`CameraRelease.AStallsBacklogThatFallsDueInALapseIsNotCalledLost`.

## What was tried

`late` had been tried before, and was false of timely frames that came before an encoder's stall. `slow_output` for every such hole failed the scenario `resumed-outputs-lapse-spans-a-jump`, where guessed times put frames in a lapse that came after they were due.

## Cost

Where both the encoder and the output were at fault, the gap names the output. A late backlog with guessed times, and whole runs of unknown times, are still called `lost` where they touch a lapse.
