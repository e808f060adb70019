# An encoder's short dropout made no event

## Found by
A model that tested the status page in a browser.

## How it showed
An encoder dropped 2.8 s of pictures, and status listed nothing.

## Cause
A camera is offline only after 3 s, and frames that were never sent make no gap.

## Fix
A report with no frames, between two with some, is an event, unless the camera is so slow that this is its pace.

## Test
`HistoryTest.ADropoutThatIsTooShortToBeOfflineIsRecorded`.

## What was tried
Having the agent report its longest hole would be exact, but a camera's report is nested in a list, and cannot grow without breaking earlier nodes.

## Cost
Reports come once a second, so a dropout of under 2 s is seen only if it covers a whole report.
