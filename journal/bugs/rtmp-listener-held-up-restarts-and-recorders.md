# The RTMP fix let a hung encoder stop recorders, and an idle connection refuse a restart

## Found by
A model that tested the latest fixes.

## How it showed
An encoder hung with its connection open, and a recorder got nothing of its other camera. A connection that said nothing, made during a stream, got the restarted encoder refused.

## Cause
We told the track that its encoder was alive for as long as TCP was up. And nothing listens during a handshake, which could take 5 s.

## Fix
A silence of 8 s ends the run again, and the connection stays. A handshake that began beside a stream gets only 1 s once that stream has ended.

## Test
`test_an_encoder_that_hangs_ends_its_run` and `test_an_idle_connection_does_not_keep_a_restarted_encoder_out`.

## What was tried
Nothing else.

## Cost
After a still of over 8 s on RTMP, live outputs wait for a keyframe. An idle connection can still refuse a call for up to 1 s, or 5 s if no stream ended meanwhile.
