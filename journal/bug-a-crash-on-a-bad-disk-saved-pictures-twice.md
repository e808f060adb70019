# A crash while the disk refused writes had pictures saved twice

## Found by

A model that read the journal for limits that had been written in place of fixes.

## How it showed

An agent spooled drafts while it was cut off. Its disk then refused their numbers, it sent them, and it crashed. The next agent saved them all again, as `unsynced`.

## Cause

Only the agent's own disk knew that a draft had become an entry.

## Fix

The agent also tells its stores, in an Account, which places its spooled drafts were given. A store answers a new agent's claim with the drafts that it has had on disk, and that agent drops those bundles and saves the rest.

## Test

`CrashWhileTheDiskRefuses.EachFrameIsSavedOnce`, at four moments.

## What was tried

Only on paper. Telling the stores once frames are acknowledged leaves a window of a whole round of saving. Hiding the take in a tenure's nine random bits would drop one backlog in 512 by mistake.

## Cost

Account and ClaimAnswer each have an appended list. Stores keep it in memory, so the pictures still repeat if both of their holders restart between the two agents, or are of an earlier release.
