# A long still with no sound cost the rest of its GOP over UDP, RTP and named pipes

## Found by
A model that tested the clients.

## How it showed
A screen stood still for over 8 s in the middle of a GOP. The pictures up to its next keyframe were never saved.

## Cause
These transports cannot tell a still from a dead encoder, so silence ends the run, and a run had to start with a keyframe.

## Fix
Silence still ends the run, but `ingest` keeps its place in the stream. If the next picture follows with no loss and no jump, it starts a run that `continues`. A recording goes on through it, unless a gap names the end of the run before.

## Test
`test_a_long_still_with_no_sound_over_udp_costs_no_picture` and `DecodeOrder.ARunWithNoKeyframeGoesOnFromTheLastUnlessThatLacksItsEnd`.

## What was tried
Keeping the run open would make every complete output wait for an encoder that had simply stopped. Sending the GOP again would record its pictures twice. Consecutive run ids cannot vouch for the link, since an idle camera gives up its name.

## Cost
`OpenCamera` has one more field, which an earlier agent ignores. Outputs other than `record` get those pictures as `awaiting_keyframe` gaps.
