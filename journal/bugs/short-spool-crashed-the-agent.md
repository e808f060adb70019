# A spool that was cut short made the agent abort at every start

## Found by

A model that tested saving.

## How it showed

A spool with drafts was truncated. Each later agent aborted as soon as it reached the cluster.

## Cause

A draft's number is appended to its segment, whose end was taken from the last batch's head, even past the end of the file.

## Fix

Numbers that would lie past the end count as a refused write. The frames are sent, the file is grown, and the numbers are written then.

## Test

`NamelessAgent.OneWhoseSpoolWasCutShortSavesTheRestOnce`.

## What was tried

Nothing else.

## Cost

None.
