# A clip that began in a still played early

## Found by
A model that tested clocks.

## How it showed
ffmpeg showed all of that camera's pictures 3.6 s early.

## Cause
The edit began inside one long sample, which libavformat discards.

## Fix
The lead-in is moved up, so that the picture which was being held is at the clip's start.

## Test
`FileTimes.AClipThatStartsInAStill…`.

## Cost
That picture has the clip's first timecode, and not that of its exposure.
