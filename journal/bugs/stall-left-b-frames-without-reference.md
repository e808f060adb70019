# A stall left B-frames without their reference

## Found by

A model that tested the libraries and the gateway.

## How it showed

A live application was busy for 200 ms just after it had been given a B-frame. The later frame that this one refers to became a gap, and never came.

## Cause

Without `decode_order`, B-frames leave before their references. Only a close handed over the references that were still owed.

## Fix

A gap for a frame that a released one needs first puts the owed references in `to_decode`, in decode order. `Progress::decoded` keeps them from coming twice.

## Test

`CameraRelease.AGapInsideABundleStillGivesTheReferenceOfItsBFramesOnce`.

## What was tried

Offering only the frame of the gap was rejected. In a pyramid the middle B-frame is shown before the P-frame that it needs, so they would come in the wrong order.

## Cost

Such a frame is both named in a gap and in `to_decode`, as it already was with `decode_order`.
