# A crash lost more drafts than the manual says, or had them saved twice

## Found by

A model that read the journal and the manual for limits that had been written in place of fixes.

## How it showed

While a store answered, frames that waited for their name reached the spool after 3 s. A crash between the numbering of two segments lost the bundle that lay across them. If the disk refused a draft's number, a later crash had the picture saved under two runs.

## Cause

The 3 s spared a cold start a write. Batches were cut anywhere. A refused number or free mark was never tried again.

## Fix

Such drafts are spooled after 1.5 s, when they can no longer be live. Batches and segments take whole bundles. Refused numbers and marks are tried again every 2 s.

## Test

`SpoolTest.AFrameThatWaitsForItsNameIsThereOnceItCannotBeLive`, `SpoolFile.ABundleOfDraftsStaysInOneSegment` and `NamelessAgent.NumbersThatTheDiskRefusedAreWrittenOnceItTakesThem`.

## What was tried

Spooling them after 1 s was built first. A spooled draft waits for its number and then goes as backlog, so frames that could have been live were not, and outputs were blamed for them in 75 of 100 seeds of `resumed-outputs-lapse-spans-a-jump.toml`.

A crash while the disk still refuses writes, and can later be read, repeats those pictures as `unsynced`. Only holding them back from the stores would prevent that, and would trade a repeat for a loss.

## Cost

An agent that starts together with the nodes writes a second or so of frames to its spool.
