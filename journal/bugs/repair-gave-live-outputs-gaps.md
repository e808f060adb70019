# Repair gave live outputs gaps for earlier takes

## Found by

A model that tested the clients.

## How it showed

When a node died, live outputs named takes from before they began as `missed` or `late`.

## Cause

A store told its readers of every copy that repair brought, if they had subscribed with no position. They took each new run for one that had turned up late.

## Fix

A store says nothing of an earlier run's entry whose time proves it to be from before the subscription.

## Test

`IdleCamera.RepairOfEarlierTakesGivesALiveOutputNoGap`.

## What was tried

Going by time alone was rejected. A guessed time errs early, and so does one of an earlier era, so such takes are still named.

## Cost

None.
