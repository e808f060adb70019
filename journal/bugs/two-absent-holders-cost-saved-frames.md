# Recorders and replays passed frames whose two nodes were away

## Found by

Models that read the code.

## How it showed

With five nodes, both holders of a camera went away. If its agent had been replaced, a recorder called the frames `lost` after 5 minutes. If the other nodes had been cut off from the take, a replay passed it at once.

## Cause

Only a run's own agent could say that a hole had been saved. And a store that an agent could not reach during a take never heard of it, and later vouched that there had been none.

## Fix

A recorder waits at a hole while the history lasts, if two nodes that were there at the time are away. An agent sends its Release to the stores that it could not reach too, and they note the run.

## Test

`AbsentHolders.*`.

## What was tried

Only on paper: doubting any store that has missed any agent meanwhile. With two nodes away, every clip would then wait for its absent tracks of sound.

## Cost

While two nodes are away, a hole that an agent's crash left before they went holds a recorder for as long as the history. A replay still moves on after 5 minutes.
