# A plain client had no last group

## Found by
`sim --explore 1 --buildings --seed 111000470`, 1 of 7,000 shows: 1,040 frames were neither released nor named.

## How it showed
A machine was cut off, lost its power, and began a new run with the rest of the old one in its spool. Its building was then lost for good. A complete client of a gateway waited out its patience, went on, and closed with no gap for the old run.

## Cause
The first guess was the merge. A trace of that run's lane showed it still open and passed, as it should be: an open source may yet tell what became of its last frames, so only the output's last group names them. The library gives that group at `close()`.

The gateway's protocol had none. The testbed's client made one up from its cursor, by the live output's code, which knows only a camera's newest run. So the checker's finding came from the testbed, but a real client was told even less: only `late` marks, and none of those if a standby had the camera.

## Fix
A Ready with `is_last` closes the output, and the gateway sends its last group and a Goodbye. The simulator's `close()` cannot wait for an answer, so its client now also names each other run that its cursor has open.

## Test
`PlainClient.IsToldInItsLastGroupOfFramesThatItWentOnWithout`, and the scenario `plain-recorder-closes-with-two-open-runs`.

## What was tried
Naming such frames as soon as patience runs out was turned down. Nobody knows where the run ends, and a gap to its end would also name the frames that follow if the machine returns.

## Cost
One byte in each Ready.
