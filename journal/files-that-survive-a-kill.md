# Recordings that survive a kill, and agree on timecode

## Problem

A killed recorder must leave files that play, and go on with no frame lost or repeated. One timecode must be one exposure in
every file, including clips that another process cuts minutes later.

## Going on

An ordinary MP4 has its index at the end, so it is out. That left a new fragmented file after each restart, or appending to the
old one. We append, since an editor then has one file a camera. libavformat cannot reopen a file, but a fragment that states its
own decode time needs nothing from those before it. So **every** fragment gets a fresh muxer whose header is thrown away, and the
path after a crash is the one that runs each second. With 48 cameras at 8 Mbps the whole recorder takes 0.17 cores, so there was
no case for a second, long-lived muxer.

The output's cursor counts in capture order and a file in decode order, so at any moment a few B-frames have been given but not
written. We could have saved those with the cursor. Instead the checkpoint keeps an older cursor, from before the oldest such
frame, and each camera's next position; what comes again is skipped.

## One timecode

A frame's number is its tick's time of day, rounded at the nominal rate and counted from 1970. That depends on nothing that a
recorder remembers, so a clip agrees with it. It did depend on the view: the conductor first published only its current offset
to the time of day, which moves by up to 12 ms a minute at 200 ppm. The mapping is now append-only, like the beats.

The price is a skipped or shared timecode when the house rate drifts against the time of day. Counting frames from the start
would avoid that, but two processes would then need to share a start.

## What the tests found

- x265 opens its GOPs by default. An output that joins at such a keyframe is not given the frames shown just before it, which
  follow it in decode order. We took that for a hole, and dropped 36 of the GOP's 38 frames.
- Each camera's audio is asked for by name, and most cameras have none. A complete output waits 4.5 s for a camera that does not
  exist, in case it is in an encoder. `clip` therefore drops audio that has not shown in 0.3 s. `record` keeps asking, and so runs
  that far behind; when it is stopped, it first catches up.
