# A calm change of takes gave a `lost` gap

## Found by

A model that tested saving.

## How it showed

With no fault, outputs that closed or dropped a camera within two minutes of its encoder's restart gave a `lost` gap of run 0: 11 in one calm show.

## Cause

Each take has a tenure of its own, and any change of tenure was taken for a change of agent, whose spool might yet bring runs.

## Fix

An output remembers the runs with which a name was released. A release means that all of that tenure is saved, so no run of it can turn up.

## Test

`CutOffMachine.ACalmChangeOfTakesGivesNoGapOfRunZero`.

## What was tried

Nothing else.

## Cost

None.
