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
