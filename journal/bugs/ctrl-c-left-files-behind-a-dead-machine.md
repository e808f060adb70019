# Ctrl-C left a recording's files where a dead machine had stopped them

## Found by

A model that tested the wait for a displaced machine.

## How it showed

An agent crashed, and a spare took its camera. `record` got Ctrl-C 16 s later, exited with 2, and had none of the spare's pictures. Without a spare, every other camera's file ended as early.

## Cause

`record` waited for the machine through the whole 15 s that it allows itself, and then gave up on everything behind it.

## Fix

After 10 s it stops waiting for machines. It goes on to a spare's frames, and names the first machine's in `gaps.csv`. It passes a machine that has no spare, keeps its place in that camera's log, and still fails, since repeating the command can get the backlog.
It takes longer than 15 s if it is catching up at twice the show's speed or more.

## Test

`Successor.ARecorderThatIsToEndGoesOnToTheSpareAndCallsTheBacklogLate` and `WithNoSpareItPassesTheMachineAndCanStillGetItsBacklog`.

## What was tried

These were dropped on paper. A short `patience` would also end the wait for absent nodes, and call their frames lost. A crash cannot be told from a cut by its closed connection, since agents close those that seem dead.
Never waiting, and writing a late backlog to a file of its own, needs a second place in each camera's log, in cursors too.

## Cost

A displaced machine's backlog that comes after Ctrl-C is only in clips and replays.
