# A cut just after a take stalled recorders, though the machine came back

## Found by

A model that tested the core.

## How it showed

A machine was cut off within 1.5 s of a take's end. Recorders of that camera waited 5 minutes, however soon it returned.

## Cause

The agent gives a name up once its last frame is past due, and then forgets the camera. That Release went into the dead connection, so the stores called the camera silent for good.

## Fix

A Release names its camera and run, and each new connection repeats it until a receipt covers it. A goodbye also releases whatever that agent still held.

## Test

`IdleCamera.AMachineThatWasCutOffAsItsTakeEndedHoldsUpNobodyOnceItIsBack`.

## What was tried

Claiming the name again in order to release it needs no new field, but was dropped on paper: outputs would take the old run for an open one, and name it in a gap.

## Cost

Release has two more fields. If the agent is also restarted inside that cut, recorders still wait.
