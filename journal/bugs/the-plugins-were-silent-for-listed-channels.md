# The plugins were silent for AAC that lists its channels

## Found by
A model that tested the clients and connectors.

## How it showed
5.1(side), 6.1 and others gave only silence in `framealignsrc`.

## Cause
libavcodec gives such frames only a count of channels. The resampler chose a layout, and then refused each frame as a change.

## Fix
The decoder gives them the usual layout for that count.

## Test
`SoundDecoder.PlaysAacThatListsItsChannels`.

## Cost
None. A channel of an unusual layout may be heard in another place, as in ffmpeg.
