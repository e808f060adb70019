# An agent's crash in a still cost a recording saved pictures

## Found by
A model that tested the fix for [silent stills](outputs-waited-for-a-keyframe-after-a-still.md).

## How it showed
An agent was killed while a screen stood still, with all of its pictures saved. `record` left out the 100 after the still as `undecodable`.

## Cause
A crashed agent's run has no end, so it gets an open `source_ended` gap, which the files took for missing frames.

## Fix
That gap no longer breaks the decode order, since [`ingest` continues only a run that lost nothing](a-still-went-on-from-lost-pictures.md).

## Test
`test_a_crash_in_a_still_costs_no_picture_if_all_were_saved`.

## What was tried
Nothing else.

## Cost
Live outputs still wait for a keyframe, as after any crash of an agent. If a machine is destroyed after saving pictures from after a still, but before its backlog from before it, a file now joins the two. That was only read.
