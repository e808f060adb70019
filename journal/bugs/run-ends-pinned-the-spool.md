# A camera that restarted made the spool grow past `backlog_mb`

## Found by

A model that tested saving.

## How it showed

With `backlog_mb = 40` and a restart every 2 s, the spool reached 470 MB in 70 s.

## Cause

The entry that ends a run is never dropped, and a segment is used again only when all its entries are gone.

## Fix

Whenever frames are dropped, ends with no frame left before them leave the spool and stay in memory.

## Test

`SpoolTest.TheEndsOfRunsThatWereDroppedDoNotMakeItGrow`.

## What was tried

Spooling them again was weighed, and would only pin a newer segment.

## Cost

After a crash, such a run has no end, and its gap is open-ended.
