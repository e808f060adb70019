# Nodes that restarted forgot what the show file expects

## Found by

A model that tested the operator's tools.

## How it showed

A gateway was stopped in mid-show, and the nodes were restarted in turn afterwards. `finish` said safe, though the recording lacked the rest of the show.

## Cause

The show's roll, and the last reports of those that ran it, were only in the nodes' memory.

## Fix

Logbooks keep both. The roll lapses as it does at a node: after a day, or when an agent begins a show that has no file.

## Test

`StoppedGateway.IsAwaitedThoughTheNodesHaveRestartedSince`, and `IsNotOnceAnAgentHasBegunAShowWithNoFile`.

## What was tried

Keeping only gateways' reports was dropped on paper, since a gateway or an agent that never started has none.

## Cost

Two appended fields in the logbook, whose other lists each have a tenth less room. A restart no longer clears a missing gateway from the page.
