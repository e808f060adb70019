# Moving a camera to a spare cost the recording the first machine's backlog

## Found by

A model that tested the operator's tools.

## How it showed

A machine was cut off for 12 s and lost power, and its camera was moved to a spare. It came back and saved its spool, but the running recording lacked those pictures.

## Cause

A recorder took the present agent's account for all earlier runs too. That is right for the next agent of one machine, which reads the spool, and wrong for another machine's.

## Fix

A store remembers a silent agent whose camera went to one of another name, until an agent of the first name says that those runs are saved. A recorder waits for them as for any silent machine, for up to 5 minutes.

## Test

`Spare.ARecorderGetsWhatTheFirstMachineHadSpooled`. `AMachineThatStaysAwayHoldsUpNoReplayAndCostsARecorderNoFrameOfTheSpares` bounds the cost.

## What was tried

Listing the old run as outstanding was dropped on paper: `record` would leave that hole open, and the spare's frames behind it would become unaligned.
The first version let a machine that was only cut off displace the spare's frames with what it had captured meanwhile. Those are now left out from the spare's first frame on.

## Cost

A spare no longer ends the wait for a dead machine at once: a recorder trails by up to 5 minutes, or the history. A backlog that comes later than that is still only in replays. Presence has one more field.
