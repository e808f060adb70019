# A take or a clip ended with saved frames still behind a hole

## Found by
A model that tested the changes to recordings.

## How it showed
A machine returned from a cut on a thin uplink, and sent its backlog slowly. A take that ended meanwhile lacked about 1,220 pictures and listed none. A clip that reached into the cut had no picture at all.

## Cause
An earlier fix let a recorder's groups go on in time while a hole stays open for a backlog. `record` and `clip` still took the groups' instant for how far they had got.

## Fix
They ask the output whether it still owes frames from before their end, and go on until it does not.

## Test
`ShortHistory.ARecorderIsToldOfFramesThatWaitBehindAHole` and `OwedFrames.*`.

## What was tried
Taking the output's last group would give the frames behind the hole, but give up a backlog that is on its way. A clip does that only after 80 s.
That did not mend the clip, and we guessed twice at why. It had no group for 15 s while the output rightly waited, took the cluster for dead, and hid that reason behind "no pictures".
It now waits while the agent lists frames that it has yet to save, and gives both reasons if it fails.

## Cost
A take or a clip takes as long to end as that backlog takes to come. Ctrl-C still gives up after 15 s, and says why.
