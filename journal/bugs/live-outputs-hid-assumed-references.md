# Live outputs kept assumed frames from programs that needed them

## Found by

A model that tested the libraries and the gateway.

## How it showed

A camera became aligned in mid-GOP, and 498 of 1,308 members came without their keyframe.

## Cause

An assumed frame counted as given, but reached `to_decode` only with `decode_order`.

## Fix

It is always in `to_decode`, as the manual said.

## Test

`LiveAssumedFrames.ReachAProgramThatDidNotAskForDecodeOrderSinceLaterMembersNeedThem`.

## Cost

A gateway sends those frames to clients that did not ask for decode order.
