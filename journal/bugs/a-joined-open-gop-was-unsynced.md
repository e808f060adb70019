# A stream that was joined at an open GOP was unsynced for 10 s

## Found by
A model that tested the media commands.

## How it showed
With a declared delay, the camera was off air for 10 s, and the log blamed its frame rate.

## Cause
The first frame was taken for a bundle of its own, though B-frames that are shown before it followed. It thus seemed to arrive three periods sooner than any other.

## Fix
`ingest` bundles a first frame like any other, and so does the agent for a run that begins in the middle of a GOP. The leading frames are dropped once they have been timed.

## Test
`DeclaredDelay.AStreamThatIsJoinedAtAnOpenGopIsLiveFromItsFirstFrame`.

## What was tried
Dropping the leading frames before they are timed would leave the keyframe's arrival just as early. Leaving them for the agent to drop cost a GOP, since it took their DTSs for a step back.

## Cost
Those leading frames, which nothing could decode, are no longer saved.
