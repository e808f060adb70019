# `finish` passed what ran only on an earlier day

## Found by
A model that tested the operator's tools.

## How it showed
On a second day, a machine booted cut off, or a camera sent nothing. `finish` said safe.

## Cause
Any old run counted for a camera. A machine was compared only with the recordings' start, which a recording that goes on in its folder keeps.

## Fix
The present show also begins after the last time when none of its machines ran, if one has captured since. Machines and cameras both go by that.

## Test
`Finish.NorHasAMachineOrACameraOfAnEarlierDayOfTheSameRecording`.

## Cost
After all agents have been stopped and some capture again, `finish` needs `--without` for a machine that stayed off. If every machine boots cut off, nothing shows a new day.

## Why no observer can decide the rest
A machine that has said goodbye sends nothing more, whether it stays off or boots cut off. `every_machine_boots_cut_off` asks `finish` before and after that boot, with the same catalog, and the first answer must be yes. Counting a recording's later start as a new day was tried, and does not help a show that has none, or one that goes on in its folder.

After a wipe of every disk, a dead machine is in no catalog, ring or hold, just like one that never was (`machine_dies_before_a_wipe`). Only a show file knows of it. Untried: agents could carry each other's names through a wipe, as they do holds, which helps only if one of them stays up.
