# A recorder that was cut off passed the start of a take

## Found by

A model that tested the core.

## How it showed

A recorder's link was cut just as an encoder that buffers 2 s began a take. The recorder lacked the take's first GOP.

## Cause

It trails an idle camera by 4.5 s, of which 2 s are for noticing a cut. Its own links take over 3 s to time out, and until then it went on trusting the stores' old answers.

## Fix

It counts those 4.5 s from when it last heard a store.

## Test

`BetweenTakes.ARecorderThatIsCutOffStopsWhereItLastHeardTheStores`.

## What was tried

Nothing else.

## Cost

None.
