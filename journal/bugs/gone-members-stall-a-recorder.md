# Members that were long gone stalled a recorder

## Found by

A model that tested saving, just after nodes had begun to remember members through a restart.

## How it showed

Two nodes were added for one show, and switched off. In the next show a recorder of new cameras had no frame after 30 s.

## Cause

Before it begins a camera, a complete output needs word from all of its stores but one. It waited 5 minutes for the two absent ones, though they could hold nothing of this show.

## Fix

For runs since the output was opened, it does not count an absent member that it has never reached. And with two absent, a camera is idle if stores that listened all along know of no claim, since an agent claims at three.

## Test

`ChangedMembers.ThoseThatWereGoneBeforehandHoldUpNobody`.

## What was tried

Going on after 10 s however many are absent was dropped: a replay would then pass a run whose two holders were only restarting.

## Cost

A replay that begins before a camera's run still waits up to 5 minutes for two such members.
