# A complete output changed its source by rank alone

## The problem

Where two runs of a camera overlap, a complete output gave the one of higher rank, by whole bundles, and compared their instants. That was made for two agents that claim one name by mistake. With [standbys](../a-standby-source.md), overlaps are routine, and it failed in three ways.

- **An exposure came twice.** Two free-running encoders timed one exposure 4 ms apart. The old source's frame came first, so it overlapped nothing.
- **An exposure did not come at all.** The new source's keyframe fell on the last frame of the old one's bundle, so the B-frames before it were superseded too.
- **A GOP was lost.** A standby's frames counted as cover for runs that were still unknown, though none could be decoded. The output passed the first keyframe of a restarted agent by them, and then followed that agent's undecodable run for 2 s.

## The rule now

It applies between runs of different machines. One machine's runs never share an exposure, and a slow camera that restarts may well begin within half a period.

- The source that is playing goes on, frame by frame, until a run of higher rank has a keyframe that can still be given, less than half a period ahead. A reference that is cut off goes only to the decoder.
- No frame is given within half a period after the other source's.
- Both go by capture times, since an instant may be 4 ms from its capture, which is half a period at 120 fps.
- A run that is off air covers unknown runs only while it is playing.

If a source dies just before the other's keyframe of the same exposure, which is still off air, that keyframe is superseded, and the picture waits for the takeover. Giving it to the decoder alone was rejected, since a change of source would then begin without a keyframe for applications that only write frames.

Waiting for every source's watermark whenever a camera has two was rejected too. It would keep such outputs 4.5 s behind all the time, where they now fall that far back only after a source has ended.

## The checker

It had judged each source by itself, so it could see neither of the first two. It now fails a complete output that gives two sources' frames within a quarter of a period. It accepts `superseded` for a frame on air only if that output gave the other source's frame in its place.
