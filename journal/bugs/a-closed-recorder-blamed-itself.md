# A closed recorder blamed itself, or named nothing

## Found by

The simulator, and a model that read the code.

## How it showed

A recorder that was closed while it waited for one machine called the other cameras' frames `slow_output`, and status told the operator to look at its CPU. Closed under 5 s behind, it named nothing, though a whole take's end might be missing.

## Cause

No reason meant "not reached", so the close borrowed a lapse. And 5 s was taken for keeping up, since an idle camera holds a recorder that far back.

## Fix

The reason `closed`. A recorder gives it for the rest of a take that is over, and for every camera once it is further behind than its slowest encoder explains.

## Test

`RecorderWait.OneThatIsClosedAsItWaitsNamesWhatItHadNotReached` and the five after it, and the scenario `recorder-is-closed-behind-full-disks`.

## What was tried

The first version took a take for over once its name was released. A model that tested it found that this comes 1.5 s after the last frame is saved, so stores now say which run has ended.

Naming the rest of every camera at every close was considered. A running camera always has later frames, so that would say no more than `dropped` does, and no calm recording would end without gaps.

The scenario `replay-catches-up-on-a-congested-link` seemed to have this cause too. There the run closed a replay that was still being given frames, and that gets them all if it is left open. A run now waits for such a recorder.

## Cost

A tenth reason, which only the library's last group can have. A gateway never sends it.
