# `record` aborted on a backlog, and again at every repeat

## Found by
A model that tested the media commands.

## How it showed
A capture machine was cut off for 55 s, and its camera started during that. When it returned, `record` died with "invariant broken at fragments.cpp:26".
The cursor stayed before those frames, so each repeat died within a second, and no camera was recorded any more.

## Cause
Late frames come all at once, so thousands went into one fragment. libavformat writes a box's size by going back to its start.
Our file in memory could not seek, which went unnoticed while a box fitted in the 32 KB buffer. A larger `moof` kept a size of 0.

## Fix
`MemoryFile` can seek within what has not been taken from it. It still tells muxers that it is a stream, so what they write is unchanged.
A folder that was left in this state goes on, since the abort came before any write.

## Test
`Fragments.OneHoldsABacklogOfAnyLength` writes two fragments of 20,000 frames, and reads them back.

## What was tried
A cap on the frames in a fragment was considered. It would have hidden the cause behind a number that depends on libavformat's box layout.

## Cost
None.
