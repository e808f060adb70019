# What silence ends in `ingest`

## The problem
A screen that stands still sends nothing, and nor does a dead encoder. After 8 s `ingest` took it for an end, and three limits on a stamp's age (10, 8 and 2.1 s) took what came afterwards for a mistake. Models that tested stills found these.

| Case | What happened |
| --- | --- |
| An encoder holds B-frames through a still of 14 s | Four pictures were recorded up to 12 s late |
| A muxer holds sound through a still of 9 s | It was recorded up to 7 s late |
| The agent restarts in such a still | All of that sound was dropped, with no gap, because sound was kept only while the pictures had a timeline |
| The agent crashes in a still | Readers had to guess whether the next run went on from the last, and three places guessed differently |

Reading the code showed one more. ffmpeg's muxer stops waiting for a picture after 10 s, and then sends sound that much late. `ingest` would time such sound by its own arrival, and so align it 10 s wrong.

## Options
1. **Never end a run on silence.** This was the plan, since a source's watermark frees recorders from waiting for an open run. But an open run holds the camera's name. An `ingest` whose encoder has moved to a spare machine would keep that spare off the air for good.
2. **Let the stores take the name from a silent holder** when another asks. That is exact, but needs a new state in the lease, and a run must still be able to follow another for an agent's restart.
3. **Silence gives up the name, and nothing else.** The timeline, the sound's timer and the GOP stay. The next run states the position that it `follows`. **Chosen.** The timer that remains decides who may have a name, and not what is kept or when it was captured.

## How it works
- An old stamp is believed if the frame before leads to it: it was captured before that frame left the encoder. A flat "any age" would have believed an encoder that restarts with a wrong clock. The machine's clocks are remembered for 20 minutes, where it was 15 s.
- With a declared delay, a held picture keeps the line from before the still once later frames show that nothing was dropped. In a still, the sound's arrivals give only its drift.
- The publisher knows whether a camera's GOP is whole, so it decides whether a run may continue, across a new agent too.
- Sound is saved whatever the picture's state.

## A wrong guess
Believing old stamps seemed enough. The B-frames were then right in one run and 12 s late in the next. Whenever the encoder's burst after the still made their stamps doubtful, the agent moved them up to their arrival, as it does with any guess. Frames that were held through a silence now go with a wide bound in place of a doubt, and stay where they are.

A file still had one picture 6 s late, though every header was right. Its bundle spanned the still, and a stated decode lead is at most 5 s, so the writer pushed it after its neighbour's DTS. Such a bundle now takes its leads from its span.

## Pictures after a loss
Those between a lost packet and the next keyframe cannot be decoded, and were dropped. They now go into a run of their own, which says that it follows a loss, and which no live output follows.
They bypass the retimer, whose rate and delay would be misled by the missing ones. Each gets the time of its DTS with an error of 2 s, so it is `unsynced`, and its instant cannot crowd the keyframe's.
Pictures before a camera's very first keyframe are still not saved: they have no rate and no time, and every start would leave some.
