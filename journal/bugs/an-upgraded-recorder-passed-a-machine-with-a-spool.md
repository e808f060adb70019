# After an upgrade, a recorder passed a machine that had frames in its spool

## Found by

A model that tested upgrades from 272142c.

## How it showed

A complete output resumed before one machine had started again, and called the frames in that machine's spool `late`.

## Cause

That release kept no manifests, so the nodes knew of no such machine. The reader took its open run to end with the last saved frame.

## Fix

A run that the cursor has open, and that no manifest has ever listed, holds the output until its camera has a manifest or the patience is over.

## Test

`Upgrade.ARecorderWaitsForTheSpoolOfAMachineThatStartsLate`, in which 0 of 250 frames were given, and `AndGoesOnAfterItsPatienceIfThatNeverStarts`. They take the catalogs away, and use a live output's cursor, which has that release's form. The old program itself was not run.

## What was tried

Nothing else. A run that the cursor never had, on a machine that no node knows, leaves nothing to wait for.

## Cost

If that machine never starts, the output stands still once for its patience.
