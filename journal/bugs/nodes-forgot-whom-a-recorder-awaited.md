# Nodes forgot a machine that a recorder was waiting for

## Found by

Models that tested the wait for a displaced machine, and the core.

## How it showed

A cut-off machine died and a spare took its camera. The nodes were restarted in turn, and the recorder called 361 spooled frames `source_ended` just before they were saved.
With the nodes wiped in turn, a recorder also passed a take that had begun in a cut.

## Cause

Who had a camera, and whom a spare had displaced, was only in each store's memory. Silences were on each node's disk, but a new disk was not told of them.

## Fix

A node keeps every agent that has a camera's name and has not released it among its lasting facts. A node that starts asks each other member once for the agents that it does not hear, and asks about their goodbyes from then on.

## Test

`Successor.NodesThat*`, `Successor.NorDoesItAtANodeThatWasDownWhileItCalled` and `IdleCamera.NodesThatAreWipedInTurnLearnOfASilence`.

## What was tried

These were dropped on paper. Keeping only the displaced agents misses a restart between the death and the spare's start. A recorder that remembered for itself would forget in its own restart.
Passing the list on in every survey would bring back entries that one store has just settled and another has not. Calling a recalled agent `silent` would outweigh what the others know.

## Cost

The file of facts has about 60 bytes for each open camera, and is written when a take begins or ends. Survey and Holdings have more fields.
