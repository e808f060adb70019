# Sound alone was taken for drifting when its delay changed

## Found by
A model that tested the clients.

## How it showed
Opus at ffmpeg's usual bit rate was `unsynced` after 3 s. So was any sound whose encoder restarted with 20 ms more delay.

## Cause
Its age was held against the least that it ever had. ffmpeg holds a frame of up to 170 bytes until the next, and a new encoder has a delay of its own.

## Fix
Once a track has had a large frame, a small one may be a period older. A pause in both stamps and arrivals starts the comparison afresh.

## Test
`SoundDrift.SmallFramesThatWaitForTheNextAreNoDrift` and `SoundTimer.AnEncoderThatRestartsWithALongerDelayHasNotFallenBehind`.

## What was tried
Taking the period off every small frame would blame the large ones of any muxer that holds nothing.

## Cost
While such a track's frames are small, drift shows a period later.
