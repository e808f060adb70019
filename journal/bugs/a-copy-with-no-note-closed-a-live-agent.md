# A copy of a data folder with no note closed an agent that was still running

## Found by

A model that fixed [the same for newer folders](a-copied-folder-closed-a-live-agent.md).

## How it showed

An agent started from a copy of a folder that 19e255a8 had written. The original's takes were called ended until it was heard again.

## Cause

With no note, the new agent had no last word for its predecessor, and closed it at once.

## Fix

It says that the last word is unknown, and waits 4.7 s. Nodes leave open a predecessor whose watermark has passed the new agent's start.
One that is cut off meanwhile looks just like one that crashed before an upgrade, and is closed until it is heard again.

## Test

`Note.NorDoesOneFromAReleaseThatWroteNone` and `Note.AnAgentThatCrashedWithoutOneIsStillClosed`.

## Cost

The first agent after an upgrade closes a crashed predecessor 4.7 s later. No format changes.
