# A replay called the rest of a take lost on the word of a store that never kept it

## Found by

A model that tested the core.

## How it showed

With no fault, 26 of 30 replays of a much watched camera had one `lost` gap from 100 ms after their start.

## Cause

A mirror, or a store whose disk declined writes, tells of a last entry that it no longer has. The holders offer only as far as the reader's credit, and their silence about the rest was taken for not having it.

## Fix

A missing end is looked into only once the stores have been asked for more than has come.

## Test

`IdleCamera.AStoreThatKeptNoneOfATakeDoesNotMakeItLost`.

## What was tried

Nothing else.

## Cost

None.
