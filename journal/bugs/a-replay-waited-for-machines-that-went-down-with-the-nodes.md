# After every process had died, a replay stopped 2 s short

## Found by

The check of the promises from outside, which a model wrote.

## How it showed

Every process was killed, and only the nodes came back. A replay lacked 4,760 acknowledged frames, and was closed with 25 B-frames whose references had yet to leave.

## Cause

One camera's encoder buffered 2 s, so its log ended that much before the others. Its run was open and its agent unknown, so the replay waited 5 minutes there.

## Fix

If a camera was running when the rings end, and its agent has not called in the 10 s since the nodes started, a replay gives what the other cameras had saved by then.

## Test

`IdleCamera.NorForTheOpenRunsOfMachinesThatWentDownWithTheNodes`.

## What was tried

The stores' word of a silence could not serve, since they drop it after 75 s. Passing a fixed second beyond the rings' end was dropped on paper: every camera would lose that second of a backlog.
Moving on as far as the other cameras reach, as a recorder of an ended show did, also passed saved frames behind a hole. Both now stop at the hole, which `recorder-is-closed-behind-full-disks.toml` showed.

## Cost

If that machine does come back with a spool, such a replay has called up to 4.5 s of it `late`. A recorder still waits.
