# One outage in sixteen went unnoticed, and damaged pictures were recorded as good

## Found by
Two models, one that tested the media commands over UDP and one the clients over SRT.

## How it showed
A relay had 50 outages of 60 to 200 ms. After those that cost a multiple of 16 TS packets, `ingest` said nothing, and passed on pictures whose references were gone. Over SRT, 260 of 757 recorded pictures were damaged.

## Cause
MPEG-TS's counter has four bits, and was the only sign of loss that we read.

## Fix
SRT's own sequence numbers now tell of what it gives up on.

Over bare UDP, `ingest` reads the pictures' own numbers: H.264's `frame_num`, and HEVC's list of the pictures that each needs. A picture whose reference has not come follows a loss, and the one before it is dropped, since it may have another's end.
Those numbers come round too, after 16 pictures in x264 and with each GOP. So a pause in the stamps of about that length also counts as a loss, if the counters of the tables or the sound show one.

## Test
`HiddenLoss.*` drops every run of 1 to 25 pictures from six kinds of stream. `test_what_srt_gives_up_on_is_a_loss_whatever_the_counters_say`.

## What was tried
A pause in the stamps alone is no proof: encoders skip frames, and each skip would cost a GOP.
We first took even a long pause alone for a loss. A model that tested the fix showed that a hiccup of 0.2 s then threw away 53 whole pictures.
The first HEVC check missed a lost IDR, since the new GOP's order counts matched the old one's. A count that comes twice now shows it.

We suspected that RTSP blames a picture's loss on the sound. With ten losses beside 200 packets of sound a second, marking every track changed nothing, so that was left alone.

## Cost
Where only the tables show a loss, pictures passed until the next table came, [until that was fixed](pictures-passed-until-the-next-tables.md). Without PES lengths, a loss of a multiple of 16 packets stays hidden if it lies within one picture, or ends in the last before a keyframe.
