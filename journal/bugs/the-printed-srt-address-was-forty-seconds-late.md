# The address that `srt-url` printed was 40 s late in GStreamer

## Found by
Two models, one that tested the media commands and one the guards.

## How it showed
GStreamer and srt-live-transmit had their first byte after 41 s, and ffmpeg after 1.2 s.

## Cause
It had `latency=40000`. ffmpeg reads microseconds, and the others milliseconds. Only ffmpeg was tested.

## Fix
It prints `latency=40`. SRT takes the greater of the two ends' latencies, so ffmpeg gets the router's. All three now start after 1.3 s.

## Test
`test_the_printed_address_states_its_latency_in_milliseconds`; the router's tests read that address with ffmpeg.

## What was tried
Leaving it out gives each reader its default of 120 ms.

## Cost
None.
