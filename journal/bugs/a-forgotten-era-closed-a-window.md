# A forgotten era's times closed a dropped camera's window

## Found by

`sim --explore --blackouts`, seed 72000569.

## How it showed

A live output dropped a camera whose machine was cut off. It named the first part of the backlog, and 876 frames were in no gap.

## Cause

The nodes had been rolled back, and the new era began 15 s below the one that stamped the backlog. Those frames' times passed the window's end, so it was retired.

## Fix

A time of an earlier era does not end a window while that run goes on in it.

## Test

`forgotten-era-runs-ahead-of-a-drop`.

## Cost

Such a backlog is named to its end, also where it was captured after the drop.
