# A still went on from pictures that had died with the agent

## Found by
A model that tested the fix for [silent stills](outputs-waited-for-a-keyframe-after-a-still.md).

## How it showed
An agent hung with a screen's last pictures before a still, and was killed. A clip or a take that began in the still was garbled up to the next keyframe, with no gap.

## Cause
`ingest` continued a run whose frames had only been written to the agent's socket. An output that began after that run had no gap for its end.

## Fix
The publisher counts the links that broke with frames unconfirmed. `ingest` continues a run only if none has since its last frame.

## Test
`test_a_still_does_not_go_on_from_pictures_that_died_with_the_agent`.

## What was tried
Asking that every frame be acknowledged by then was dropped on paper. A machine that is only cut off would lose the pictures after the still.

## Cost
Those pictures also wait for a keyframe if the spool later saves the unconfirmed ones.
