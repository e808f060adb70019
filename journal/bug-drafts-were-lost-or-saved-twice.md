# A crash lost more drafts than the manual says, or had them saved twice

## Found by

A model that read the journal and the manual for limits that had been written in place of fixes.

## How it showed

A crash between the numbering of two segments lost the bundle that lay across them. If the disk refused a draft's number, a later crash had the picture saved under two runs.

## Cause

Batches were cut anywhere. A refused number or free mark was never tried again.

## Fix

Batches and segments take whole bundles. Refused numbers and marks are tried again every 2 s.

## Test

`SpoolFile.ABundleOfDraftsStaysInOneSegment` and `NamelessAgent.NumbersThatTheDiskRefusedAreWrittenOnceItTakesThem`.

## What was tried

A crash while the disk still refuses writes, and can later be read, repeats those pictures as `unsynced`. Only holding them back from the stores would prevent that, and would trade a repeat for a loss.

## Cost

None.
