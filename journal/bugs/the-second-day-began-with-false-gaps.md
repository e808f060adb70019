# The second day began with false gaps

## Found by

A model that ran two show days by the manual.

## How it showed

One node restarted on the first day. On the second, every new live output called the rest of a run of the first day `unsynced`, and 42 healthy frames of that day too. Status and `finish` reported a loss.

## Cause

A store begins a subscription with its last entry from before it. The node that had stood in had only the middle of that run, in an earlier era. To an output, that looks like a machine that has not heard of the new era, and is still capturing.

## Fix

The store knows from the catalog that the run was over and saved before the subscription began. If it has a part of such a run but not its end, it starts after that run.

## What was not chosen

Skipping every such run. An output needs the end to know that a camera is idle, and an instant picture after a still needs the run before.

## Test

`SecondDay.ANewLiveOutputNamesNothingOfTheFirst`, with a running camera and an idle one.

## Cost

Twelve more lines, and no state or duration. A run that its agent's crash cut short has no end, so the nodes that have its last frame still offer that.
