# Restarts flooded a ring with frames that it already had

## Found by

Exploring in the simulator, with seed 92022881. It was a known fault.

## How it showed

The only running node restarted every few seconds. Its ring went round though it had room for the show, and a recorder got `expired` for frames within the history.

## Cause

With one node nothing is acknowledged, so agents sent their whole backlog again after each start. A copy from before a start may be torn, so the store wrote each again: 142,000 duplicates in 91 s.

## Fix

The store reads such a copy back. If it is intact that is the confirmation, and otherwise the frame is written. Opening a ring syncs it, so what can be read is durable.

## Test

`StoreTest.WritesAFrameAgainOnlyIfItsCopyFromBeforeARestartIsTorn`, and the scenario `only-node-keeps-restarting-under-a-backlog`.

## What was tried

We had blamed the ring's size, as having room only for the steady rate. The count of duplicates showed otherwise. Trusting what the background check has read would come too late, since agents resend at once.

## Cost

Such a frame waits in memory for a read. Past 96 MiB of those it is written as before, and so is one that comes before the start has found it.
