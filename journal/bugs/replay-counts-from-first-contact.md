# A replay counted its start from first contact

## Found by

A model that tested the clients.

## How it showed

An operator asked for the last 5 s while her link was out for 6 s. The replay began 1.4 s after she had asked, and no gap named the moment that she wanted.

## Cause

The start was taken from the first tick that had a clock.

## Fix

The time since the output was opened is added to its rewind. A plain recorder is so a rewind too, and crosses a jump of the time by the same rules.

## Test

`CompleteOutput.CountsItsStartFromWhenItWasOpened`.

## What was tried

Nothing else.

## Cost

None.
