# No alert fired for a machine that never started

## Found by
A model that tested the operator's tools.

## How it showed
A camera's machine and the recorder's did not boot, and Prometheus fired nothing.

## Cause
A series exists only for what has reported, and the rules test for 0.

## Fix
`framealign_not_running` counts what the show file expects and does not run. The rule `NotRunning` fires after a minute.

## Test
`SiteTest.WhatTheShowFileExpectsAndHasNotStartedIsCounted`, and `alerts_test.yml`.

## What was tried
Nothing else.

## Cost
None.
