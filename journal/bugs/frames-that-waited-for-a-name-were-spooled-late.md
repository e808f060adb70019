# Frames that waited for their camera's name were spooled after 1.5 s

## Found by

A model that read the journal and the manual for limits that had been written in place of fixes.

## How it showed

While a store answered, a crash lost up to 1.5 s of such frames. The manual says 1 s.

## Cause

A spooled draft went to no store until its number was in the spool too, and then only as backlog. So drafts were kept out of the spool for as long as they might go live.

## Fix

They are spooled after 1 s, like all frames. One that may still be live goes at once, and its number is written meanwhile. If the agent crashes in between, [the stores say](a-crash-on-a-bad-disk-saved-pictures-twice.md) that they have it.

## Test

`SpoolTest.AFrameThatWaitsForItsNameIsThereAfterASecond`.

## What was tried

Changing only the time had outputs blamed for frames that the agent had held back. Holding the live ones until their numbers were written, and all later frames behind them, would let a slow disk cost pictures.

## Cost

An agent that starts together with the nodes writes half a second more to its spool.
