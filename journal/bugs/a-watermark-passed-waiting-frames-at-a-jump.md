# A watermark passed waiting frames at a jump

## Found by

`sim --explore --blackouts`, seed 81000175.

## How it showed

A machine booted among restarts of all nodes, and two of its cameras waited 5 s for their names. A complete output called their first 4 s `late`.

## Cause

The agent's watermark is 3.2 s before its oldest waiting frame, by the earliest era that can time that moment. The era before the jump could not, since its lock did not reach that far back, so the watermark took the new era's time, 10 s higher.
But that era could time the frames themselves, and they kept its lower times.

## Fix

While that moment is before a jump, the agent also tries each second from there to the jump, and takes the lowest time.

## What failed

Giving no watermark in that case held up a complete output for 4 s after a jump. In `backlog-floods-the-only-ring.toml`, a full ring overwrote its frames meanwhile.

## Test

`watermark-passes-waiting-frames-at-a-jump.toml`.

## Cost

Eight lines, and no state or duration.
