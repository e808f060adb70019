# `finish` said safe while a recorder had not read to the end

## Found by

A model that tested the operator's tools.

## How it showed

The show's recorder stalled for its last 15 s. `finish` printed a line about it, and exited with 0 and "It is safe to pull the power". The file lacked 611 of 647 saved pictures.

## Cause

Only recorders that had reported in the last 3 s were awaited. That was on purpose, since the rings keep their frames through a power cut, but the next show overwrites them, and a script sees only the exit code.

## Fix

A recorder that went silent without a goodbye is awaited until one of its name has started since, or `--without` names it. So is whatever the show file expects and has never been heard from: a machine, or an output that keeps failing.

## Test

`Finish.WaitsForASilentRecorderUntilItRunsAgainOrIsGivenUp`, `Finish.ARecorderOfTheSameNameThatRanBesideASilentOneIsNoStandIn` and `Finish.WaitsForWhatTheShowFileExpectsAndHasNeverRun`.

## What was tried

The old warning took any output of the same name that had read further for a successor. Every `record` without `--name` is called "record", so that would have hidden a stalled one. The roster's rule, that a successor began after the other had gone, is used instead.

A task's report does not say whether it records, so a failing feed that has never run is awaited too. A recorder that said goodbye was stopped on purpose, and still gets only the line.

## Cost

A replay that was killed looks like a recorder, and needs `--without`.
