# RTSP ignored Content-Location

## Found by
A model that read the connectors' code.

## How it showed
In a test, tracks were set up under the wrong path. No real camera was tried.

## Cause
Only Content-Base was read.

## Fix
Content-Location stands in for it.

## Test
`RtspSessionTest.TracksAreFoundByTheLocationIfThereIsNoBase`.

## Cost
None.
