# Frames that were saved over 2 minutes after their camera closed were never acknowledged

## Found by

A model that tested saving.

## How it showed

A camera closed in a cut that lasted 130 s more. Its frames were then saved, but `fa_finish` waited out its timeout.

## Cause

The agent stopped listening for a closed camera's acknowledgements after 2 minutes.

## Fix

The limit is gone. A take is remembered while its encoder is connected and its frames are in the outbox, and both of those are bounded.

## Test

`IntakeTest.AcknowledgementsComeHoweverLongAfterTheCameraClosed`.

## What was tried

Removing the limit first failed both `trickling-agent` scenarios, with frames that got neither a release nor a gap. No frame moved differently. The checker ends a run 90 s after the last acknowledgement
that an encoder hears, so the limit had been ending these runs early. Without it they last 13 and 17 minutes, in which the recorder keeps pace with the trickle, and the checker called any frame missing after 11.
That deadline keeps the checker's memory small in a long show. We first stopped it at the show's end, and a review found that this loosened it for every output. It now stands, except at a recorder whose own cameras still have such old frames being saved.

## Cost

None.
