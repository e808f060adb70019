# A crash while the disk refused writes had pictures saved twice

## Found by

A model that read the journal for limits that had been written in place of fixes.

## How it showed

An agent spooled drafts while it was cut off. Its disk then refused their numbers, it sent them, and it crashed. The next agent saved them all again, as `unsynced`.

## Cause

Only the agent's own disk knew that a draft had become an entry.

## Fix

The agent also tells its stores, in an Account, which places its spooled drafts were given. A store answers a new agent's claim with the drafts that it has had on disk, and that agent drops those bundles and saves the rest.
A node keeps these numberings in its file of facts, and answers from that while it is still reading its ring.

## Test

`CrashWhileTheDiskRefuses.*`, each at four moments.

## What was tried

The stores first kept them in memory, and the pictures still repeated if both holders restarted between the two agents. Keeping only the numberings on disk failed too: a node grants the name before it knows what its ring holds.

Only on paper: telling the stores once frames are acknowledged leaves a window of a whole round of saving. Hiding the take in a tenure's nine random bits would drop one backlog in 512 by mistake.

## Cost

Account and ClaimAnswer each have an appended list. So has `ring.facts`, which is rewritten up to four times a second while such a backlog is being saved.

Pictures still repeat if a third node grants the next agent the name before either holder has answered, as `DISABLED_AndNeitherHolderAnswersAtFirst` shows. Holding them back until two stores have answered was weighed on paper: recorders might then pass them, which is worse. They also repeat if both holders lose power within about 250 ms of first hearing of them.
