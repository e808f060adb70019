# One client's cursor aborted the gateway

## Found by

A model that tested the guards.

## How it showed

A client with a key for one camera sent a Watch whose cursor had a valid checksum and 600,000 stray runs. The gateway died of an assertion, for every client. A cursor of a few KB that listed one stray twice did the same.

## Cause

Each stray became a gap. The seal then outgrew the 16 MiB that an envelope holds, which `SendQueue` asserted against. The repeated stray was joined to a gap that ended at 2^64 - 1, and its range wrapped.

## Fix

Gaps are joined without that wrap. A cursor with over 4,096 runs or strays for a camera is damaged. Apart from that, a message that no envelope holds now ends its own link with a Goodbye, whatever asked for it.

## Test

`CursorOriginTest.OneThatRepeatsAStrayGoesOn`, `OneWithImpossibleStraysIsDamaged` and `LinkTest.AnAnswerThatNoEnvelopeHoldsEndsOnlyItsLink`. The new `cursor` fuzzer resumes outputs from nearly real cursors.

## What was tried

The older `output` fuzzer edits a cursor's bytes, so it hardly ever makes a list longer. That is why it missed this.

Repeated strays were first refused as damage. That left the wrap in place, and failed the property test that any such cursor comes back as it was written.

## Cost

None.
