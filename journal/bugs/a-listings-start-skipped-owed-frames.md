# A listing's start moved on, and skipped frames that were owed

## Found by

`sim --explore --blackouts`, seed 72000068.

## How it showed

A rewound complete output named only every sixth frame of a backlog. 82 were in no gap.

## Cause

The backlog's times were of an earlier era, so each new frame was the last before the query's start, and the listing began there. The output owed the run by position, but its query had been made before it had a place in it.

## Fix

When a listing would move an owed run's start, the output asks again with its places.

## Test

`backlog-of-an-earlier-era-moves-a-listing`.

## Cost

One more listing for each such run.
