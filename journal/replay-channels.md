# Replay channels

**Problem.** A replay to air was one fixed `serve`, which began at a keyframe. Operators need to cue, pause, step, change speed and angle, and return to live, exact to the frame, while a stock SRT reader stays connected and decodes.

## What a channel sends

| Option | Verdict |
| --- | --- |
| Restamp the camera's own frames | It costs nothing, but it can start only at a keyframe, cannot go backward, and sends nothing in a pause, which readers take for a dead stream. Angles must share a codec. |
| Encode only up to the first keyframe, and restamp the rest | It mends the in point, and nothing else. A reader that joins in a pause would never get a picture. |
| Always encode, live too | One path, but every destination would cost a decoder and an encoder all day, and a generation of quality. |
| Encode during a replay, and pass live frames untouched | Chosen. Every destination can be a channel, with no option, and an idle one costs nothing. |

We built only the last. A **deck** has a thread and a ledger reader of its own. The router's thread asks it for one picture for each tick of the live camera's beat, so stamps run on through every change.

We considered rendering some frames ahead, to hide the encoder's time. That delays each order by as much, and cannot be done for live pictures, which come only when due. So a slot is rendered half a period after it is due.
The deck decodes one frame in each turn of its loop, so that a slot never waits for a whole GOP.

## Returning to live

Readers can go back to the camera's own frames only at an IDR. Waiting for one would hold the out point for up to a GOP, and for ever with intra refresh. So the router keeps the live camera's present GOP, and the deck begins to decode it two seconds before a replay ends.
It then shows live pictures, encoded afresh, until an IDR comes. In tests, the slot after an out point has the live camera's picture for that very slot.

## Positions

A position is a cluster time, and its picture is the last one captured by then, as on the multiview's wall. Frame numbers would not do, since angles differ in rate and have stills. The nearest picture would not either: at half speed, every second position lies exactly between two.
Cameras drift by up to 200 ppm, which would repeat or skip a picture every 80 s. So a position that comes within 0.4 ms of an exposure is put on it.

A playhead never passes a picture that is not ready. A slow machine makes a replay longer, and leaves nothing out.

## Finding frames

The ledger lists by time and fetches by position, and has no index from one to the other. We could have listed the whole history once and searched it by fetching headers, at several round trips for each cue.
Instead a **tape** is loaded one second at a time, each with a query of its own. A cue is two round trips, whatever the history's length. A tape that lacks its keyframe asks for twice as much before it, so GOPs longer than the reader's lead-in work too.

## What failed

| Symptom | Cause |
| --- | --- |
| A replay stood still after ten pictures, when a node lost power just before its cue | Each new query gave the dead node half a second to answer, until its link timed out. It now gets that once. A cue also loads a whole second, and not 150 ms, and nothing is loaded past an out point. |
| An HEVC channel lacked its first picture, and every later one was a slot late | libavcodec gives x265 its thread count as frame threads, which overrules `zerolatency`. We had first suspected the reader of dropping pictures at our IDR. |
| A cue into intra refresh was black, well after the refresh had crossed the picture | It happened at one keyframe of eight, so we take it that libavcodec drops a first frame whose number shows no gap. Decoding now begins a keyframe earlier. |
| Sound had a hole of 68 ms | The replay ended just on a live keyframe, and untouched sound was passed on with no silence before it. |
| Overwritten frames were not labelled as expired | A first listing calls them pending until a second round has confirmed that. The loader now waits up to 250 ms for it, and only where an old span has a hole. |
| One cue in thirty stood still for good, which an independent test found | The position went back to its picture's own instant, just before the span that was loaded. Other cues were saved by chance: while their GOP was decoded, the second before was loaded too. Our own tests had cued only at exact instants, or paused. |
| A mark's clip lacked its first picture | A clip begins at the picture nearest to its start. The API now finds the in point's own frame first. |
