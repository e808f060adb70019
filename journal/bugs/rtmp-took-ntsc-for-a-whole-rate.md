# Over RTMP, 29.97 fps was taken for 30

## Found by
A model that tested the clients.

## How it showed
With no rate in its SPS, a genlocked camera had other timecodes and other groups than its twin over UDP.

## Cause
RTMP counts milliseconds. The median of spans of 23 frames is then always 767 ms, for 767.4.

## Fix
Of the two rates, it takes the one whose exact times round to those stamps, which shows in half a second. For stamps that also jitter, it averages the spans that differ only by rounding.

## Test
`DeclaredDelay.StampsInWholeMillisecondsShowTheirRateFromTheFirst` and `Cadence.RoundedStampsThatAlsoJitterShowNtscInTheEnd`.

## What was tried
A longer window alone would correct the rate only after seconds, and so split the recording.

## Cost
The first frames wait a few more.
