# B-frames through a still lost their times

## Found by
A model that tested the clients and connectors, with x264 on a screen that sends only what changes.

## How it showed
After a still of 2 s, prompt pictures were `unsynced`, so replays lacked 13 to 27 of them. After one of 11 s, one screen in four had its held pictures recorded 9.7 s late, outside their bound of 2.1 s.

## Cause
The finder suspected the half bundle that is flushed after 8 s of silence. That was sound. A trace of each frame's stamp, time and rank showed two other causes.

- An encoder that holds pictures shows a still in their arrivals first, and in their stamps several pictures later. `ingest` compared only neighbours, so it took that step for a jump of the timeline. It then flushed in the middle of a bundle, and the rest seemed to run backwards.
- A run that goes on after a long still can begin with a picture that is shown after the next three. The DTS that `ingest` makes assumed that a run's first picture is also shown first, so it stepped back, and the agent doubted the whole run's start.

## Fix
`ingest` counts how far the stamps have fallen behind their arrivals, and a step that only makes that up is no jump. The DTS begins at the earliest picture of the first bundle. A run that goes on also keeps its reorder depth, which had grown by up to three pictures.

## Test
`HeldStill.EachPictureKeepsItsTimeAndDecodingNeverGoesBack` fails without either of the first two changes. With real encoders, replays lacked nothing at four positions of the still, and no picture was late at eight.

## Limits
With a declared delay the step still counts as a jump, since there the arrivals are what gives the time. The one or two pictures that leave at the end of the 8 s can be `unsynced`, at their true times.
