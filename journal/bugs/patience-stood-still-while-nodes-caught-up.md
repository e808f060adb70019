# A complete output stood still for good while every node was catching up

## Found by

A model that explored simulated blackouts.

## How it showed

After 20 restarts of all nodes, or the loss of racks, complete outputs stopped, and named saved frames `closed` five minutes later. One left a B-frame without its reference.

## Cause

Patience stands still while no member answers. A member that is catching up counts as silent, since it cannot say what it lacks. With all of them in that state, even the 4.5 s for an ended camera's encoder never passed.

## Fix

Patience also runs while enough members answer to know of every source.

## Test

The scenario `every-node-is-catching-up-as-the-show-ends`.

## What was tried

`output_closes_early_after_lost_racks` now goes on too, but still fails, with false `unsynced` gaps that the stall had hid. Why those nodes took so long to catch up was not traced.

## Cost

None.
