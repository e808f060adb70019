# An agent did not start on a full disk

## Found by

A model that tested saving.

## How it showed

It exited with "cannot reserve 0 MiB", so all its cameras were off the air. With 1 MB free it ran.

## Cause

The command opened the spool itself, and failed if that did.

## Fix

The agent opens its spool, and tries again every half second. Meanwhile it runs from memory and says so. If the file may hold frames, one counts as unsaved. Only a folder that this user may not write in still stops it.

## Test

`test_an_agent_runs_without_a_spool_that_it_cannot_open_and_takes_it_once_it_can`.

## What was tried

Nothing else.

## Cost

None.
