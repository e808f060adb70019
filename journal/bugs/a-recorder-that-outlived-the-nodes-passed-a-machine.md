# A recorder that had rewound passed a cut-off machine after every node restarted

## Found by

The simulator, in blackout seed 8100661.

## How it showed

It gave `late` gaps for frames that the machine saved 12 s later, well within the history.

## Cause

[A replay's way past machines that went down with the nodes](a-replay-waited-for-machines-that-went-down-with-the-nodes.md) also applied to an output that had been running through that stop.

## Fix

It applies only to an output that has never heard of the camera's agent.

## Test

`tests/scenarios/rewinding-recorder-outlives-every-node.toml`.

## What was tried

Seed 8100347 still fails. Its output opens after the nodes are back, and cannot tell a paused machine from a dead one. Seeds 8100510 and 5000485 have histories of about 15 s and large backlogs, and were not traced.

## Cost

A replay that runs through a power loss of everything else waits 5 minutes at a machine that does not return.
