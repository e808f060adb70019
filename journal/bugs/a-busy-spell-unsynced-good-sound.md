# A busy spell left good sound `unsynced` for good

## Found by
A model that reviewed the fixes to `ingest`, and saw a test of the show file fail under load.

## How it showed
Sound beside a picture was said to count samples and to have fallen behind, and never came back.

## Cause
The picture's delay had risen, so the muxer held the sound for longer. That is excused while sound comes at once with the picture that held it. In a busy spell the two were read apart, the sound seemed to come by itself, and that verdict was never looked at again.

## Fix
The verdict is withdrawn once three frames in four, over 3 s, have again come with a later picture.

## Test
`SoundDrift.NorIsItForGoodAfterABusySpell`, and `SoundDrift.AStillPictureDoesNotClear…` for the other side.

## What was tried
Only on paper: keeping no verdict at all. Sound that had truly drifted would then pass as aligned during every still picture.

## Cost
The sound is still `unsynced` for about 2 s after the spell. Sound that has truly drifted can pass again while it comes in bursts with its pictures, as it can before it is found.
