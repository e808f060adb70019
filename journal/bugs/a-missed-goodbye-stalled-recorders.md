# A node that missed a goodbye stalled recorders and replays

## Found by

A model that tested the roll of agents.

## How it showed

A machine was shut down while one node restarted, and a recorder of its ended camera later stood still for a minute. If all nodes were stopped before the machine, a replay stood still for as long.

## Cause

A node keeps the agents that it hears through a restart, and calls them silent until they call. Only the nodes that were up heard the goodbye, and they forgot it when they restarted.
A restarted node did not know when such a silence began, so a replay waited at its very start.

## Fix

Nodes keep goodbyes among their lasting facts, by the agent's instance. Each survey lists a node's silent agents, and the answer says which of them have left.
A store also says how far its disk reached when it started, and a replay goes that far without waiting for a machine that has not called since.

## Test

`IdleCamera.ANodeThatMissedAGoodbyeLearnsOfItFromTheOthers` and `AReplayDoesNotWaitForAMachineThatWasStoppedAfterTheNodes`.

## What was tried

Two designs were dropped on paper. A goodbye by name would also excuse that machine's next agent. Writing down each second when agents were last heard would still leave a replay waiting for the last 4.5 s.

## Cost

If a take began inside a cut, all nodes then restarted, and the machine is still away, a replay passes that take and names it when it comes. A recorder still waits.
Survey, Holdings, Presence and the file of facts have more fields.
