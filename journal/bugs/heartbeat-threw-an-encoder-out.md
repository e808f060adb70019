# An encoder that sent a Heartbeat was thrown out

## Found by

A model that tested the guards.

## How it showed

An encoder that was written from the protocol page sent a Heartbeat, which that page allows on every link. It got "unexpected message of type 4", and all its cameras ended.

## Cause

Heartbeat and Goodbye were missing from the messages that an agent takes from encoders. The router's desk refused a Heartbeat too.

## Fix

Both ignore a Heartbeat. An encoder's Goodbye ends its link without a warning.

## Test

`IntakeTest.AnEncoderMaySendWhatEveryLinkMay`.

## What was tried

Nothing else. `BadInputClosesOnlyItsOwnLink` had used a Heartbeat as its example of an unexpected message, and now uses FramesSaved.

## Cost

None.
