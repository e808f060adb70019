# A clip and the recording gave a free-running camera's picture different timecodes

## Found by
A model that tested the media commands.

## How it showed
At 200 ppm of drift, 4 of 89 clips were one frame above the recording throughout.

## Cause
A camera kept its tick until it was 0.5 ms past the boundary. That is memory, and a process that began within that margin lacked it. `serve` used the same choice.

## Fix
The choice starts afresh at each keyframe. Every file and stream begins at one, so all agree.

## Test
`SlotPicker.AgreesWithOneThatBeganAtALaterKeyframe`.

## What was tried
With no margin at all, jitter would move the camera at every other frame. The agent could decide once for all, but an entry has no field for it.

## Cost
While its jitter straddles the boundary, a free-running camera may slip back and forth at keyframes, where it slipped once.

## A second cause
On a busy machine, one clip in 445 still differed, and that run was not kept. Reading showed one way for that: an `unsynced` frame has no tick, so a file that began with one counted from its capture, while the recording counted from its last tick. Such a file now takes a tick from the view's beat.

## The cause of the one in 445
That reading was a wrong guess, or at best a small part. Every earlier test had looked at the samples that go into a file. `FileTimes` reads the file back with libavformat, and failed at once.

A clip hides its lead-in with an edit that begins at the clip's start. If no picture has just that time, libavformat moves the first one that it shows up to the edit's start, and all the others with it. Sound stays where it is.
A camera that is 200 ppm slow leaves one slot in 5,000 empty, so about one clip in 5,000 was a frame early, and more where a busy encoder drops frames. The same held for any camera whose clip began in a hole or a still: its pictures were early by all the rest of that hole.

| Option | Verdict |
| --- | --- |
| Show the last hidden picture at the start | Every reader gets the rest right, but that picture then has a timecode that is not its own |
| Start that camera's file at its first picture | A clip's files would no longer start together |
| **An empty edit for the hole, and then one from the first picture** | Every picture has its own time. A player that showed the last picture through the hole now shows nothing there, as `gaps.csv` says |

The same test found that `unsynced` keyframes still kept the margin's memory, so a clip and a recording could differ throughout such a stretch. Now every keyframe starts afresh, including one that a clip with intra refresh does not mark.
An `unsynced` one takes its tick from the view, which keeps beats for 11 minutes. A later clip extends the oldest that is left, so frames that `gaps.csv` calls `unsynced` can still differ by one.

## A search
Four drifting cameras, two with B-frames, were recorded and clipped on two busy cores. Of 4,076 clips' files, with 87,000 pictures, none was a frame from its recording throughout. Three, all of one clip, each had one picture a frame later. That run was not kept. It is what `HeldPicture` does when a clip begins at a timecode that the camera skipped, but the second half of the search, which looked for that, met no such start.

## The case, constructed
A clip and a recording get a picture's frame number from the same code, and only `HeldPicture` moves one afterwards by more than a tick. It moves one shown picture: that before a first timecode which has none of its own.

`FileTimes.AClipAndItsRecordingShowTheSamePictureAtEveryTimecode` cuts 400 clips from a slow and a fast camera. Some begin at a skipped timecode, and have just what the search saw: one picture that starts a frame later than in the recording.
That is no wrong answer. The recording shows the same picture at that timecode, since it lasts for two frames there. At every timecode of every clip, both files show the same exposure. The search had compared where pictures start.

Nothing was changed but the manual. The only way to keep that picture's start is to begin the clip with a blank frame. Why three cameras skipped one timecode together was not traced; on busy cores, one stall of their common source would do it.
