# `generate` left its cameras offline after SIGTERM

## Found by
A model that tested the status page in a browser.

## How it showed
Status called them offline, and a problem.

## Cause
It exited without closing them.

## Fix
It closes them at a signal.

## Test
`test_a_signal_closes_its_cameras`.

## What was tried
Nothing else.

## Cost
None.
