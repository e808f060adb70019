# Frames that overflowed after waiting in the spool for a name were misnamed

## Found by

The script of a model that tested saving. It had passed after an earlier fix, and failed again once spools could use a nearly full disk.

## How it showed

An agent started cut off, and its backlog overflowed. A recorder named none of the first 40 dropped frames, and called 510 of them `late`.

## Cause

Such frames now reach the spool, get a run of their own when the link returns, and are then dropped. Only the run's end is saved, with a guessed time that errs 3.5 s early. The recorder counted back from that, and took the first frames for older than its subscription. It also passed the hole before the agent had dropped the rest.

## Fix

A hole in such a run may reach as much later as an encoder can buffer. Its frames are `unsynced` unless the agent is known to have dropped them.

## Test

`SpoolTest.SoIsWhatTheSpoolKeptForAWhileThoughItsTimeIsGuessedEarly`. The earlier test had no spool, so it went on passing.

## What was tried

A pruned or late `Dropped` message was the first guess. Naming every dropped frame was dropped on paper, since a recorder that opens late in a cut is not owed them.

## Cost

A gap can name up to 4.5 s of frames from before the subscription. A frame that is dropped after the recorder has passed it is `unsynced`, not `agent_overflow`.
