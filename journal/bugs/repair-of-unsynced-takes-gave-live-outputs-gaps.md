# Repair of unsynced or earlier eras' runs gave live outputs gaps

## Found by

A model that tested the clients.

## How it showed

A node died, and live outputs named runs from before they began as `late`. Those runs had been unsynced, or were from before all nodes restarted.

## Cause

A store kept quiet about a repaired entry only if its own time proved it old. A guessed time, or one of an earlier era, proves nothing.

## Fix

When a subscription with no position begins, the store notes the runs that its catalog has as ended and wholly saved before that time. It says nothing when repair brings those.

## Test

`EarlierTakes.AreInNoGapOfALiveOutputWhenANodeDies`, of whose 18 cases 6 failed.

## What was tried

The first test had only separate takes, and mostly passed: an output ignores old runs of another tenure. It takes an idle camera, or runs of the present take.

## Cost

8 bytes for each earlier run, in each such subscription.
