# A jump in a buffering encoder's stamps misaligned frames by the whole jump

## Found by

A model that tested time.

## How it showed

An encoder held frames for 1.2 s, with true anchors. Its stamps jumped, and it called `fa_restart_timeline`, either as the jumped picture went in or as it came out. 96 live groups were up to 1,000 ms wide, and live frames were up to 2.4 s old.

## Cause

Anchors and frames were matched only by stamp. Anchors run ahead of frames by the encoder's buffer, so for that long the two are on different timelines. After a restart, the old frames were timed backwards from the new first anchor. With no restart, new anchors replaced the old ones that those frames needed. Nothing noticed frames that jumped back before their anchors, or under a declared delay.

## Fix

`JumpWatch` follows both streams. When the anchors jump, the stamps that old frames could still carry are doubted, until the frames are seen to jump too or to pass that range. When the frames jump back first, they are doubted until an anchor has followed. A restart carries the watch into the new run. Under a declared delay, a jump back ties the timeline afresh.

A step back is judged on the DTS, so reordered B-frames are none, and one stray stamp still costs only its own frame.

## Test

`OfEverySize/Jump.MisplacesNoFrameAndTheCameraRecovers` tries five jumps, three depths of buffer and three moments for the restart. 16 of those 45 failed before. `WrongStamps` has the other cases.

## What was tried

Doubting every frame before a new run's first anchor would not have covered a jump back, whose old frames are stamped after it. It would also have cost an encoder that really starts again its first GOP, which `AnEncoderThatStartsAgainFromZeroLosesNothing` now guards.

The doubted range first reached as far as the jump was long. A camera that is unplugged for an hour, and then counts on, looks like a jump back of an hour, so the range ends two anchors' spacings after the last old one.

The first version joined the doubted ranges of successive jumps into one. A stalled encoder that restarted twice, at random stamps, then had the good frames of its third run doubted, in 4 of 600 explored shows. Each jump now has a range of its own (`restarts-of-a-stalled-encoder.toml`).

A model that tested the fix found three ways in which it cost good frames, each now with a test:

- An anchor that was 0.3 ms late passed for a jump back, and its own frame, usually a keyframe, was doubted. That took 231 of 1,020 frames off air. The doubted range now ends half a period before the anchor.
- A camera that paused, restarted and counted on lost up to 2 s. A frame with the new anchor's stamp that also comes later by the jump now ends the doubt.
- A doubted frame's stamp served as its guess. After a jump back that is too late, and shut out the good frames behind it.

A jump forward between two anchors, with no restart, still looks like dropped frames until the next anchor.

## Cost

The frames that were in the encoder at a jump are `unsynced`.
