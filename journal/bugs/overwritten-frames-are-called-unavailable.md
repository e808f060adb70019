# Overwritten frames are called unavailable

## Found by
`scripts/conformance limits --seed 90417`, in the first whole run since 19e255a8.

## How it showed
A recorder was away for 28 s on rings that are too small, and a node restarted meanwhile. It called about 9,700 old frames `unavailable`, and three `late`. 19e255a8 calls about as many `expired`, and passes. d271e5fb fails too.

## Likely cause
[The fix of gaps without proof](frames-were-called-gone-without-proof.md) says `unavailable` while a member that may have the frames is silent. A restarted node counts as silent until it has read its ring back, which takes at least 15 s, and this one had had 9 s. The recorder did not wait for it, because the rings were about to overwrite more. This was read, and not traced.

## What was tried
No fix. Undoing that change would bring back `expired` for frames that a restarting node still has, which loses them.

## Test
That part of the suite, by hand.
