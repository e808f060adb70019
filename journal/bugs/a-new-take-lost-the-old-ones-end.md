# Giving a show's recording a new folder lost the old one's end

## Found by
Two models, one that tested the media commands and one the operator's tools.

## How it showed
One machine lost power, so the recorder waited for it. 20 s later a reload changed `to`. A healthy camera's 589 pictures in between were in neither folder, and in no `gaps.csv`.
A new `to` that could not be used still stopped the old recording.

## Cause
Two timers decided where a take ended. The gateway stopped the old recorder 2 s after the reload, and that gave up 15 s later. A retired task was never run again.

## Fix
A recorder tells its gateway when its start is on the disk. Only then is the old one told that it is retired. That saves its end in `record.state`, and runs until it gets there.
The gateway restarts it until it exits with 0, and status names it if it keeps failing. The gateway keeps a list of unfinished recordings, so it also finishes one after its own restart, or if the file changed while it was down.

## Test
`test_an_old_take_reaches_the_new_one_though_a_machine_is_silent_and_the_gateway_dies` and `test_an_old_take_goes_on_until_a_new_one_can_start`.

## What was tried
Starting the new take where the old one had got to would put minutes of one match in the next one's folder, and would not help a recording that is removed.

## Cost
An old recorder can run for minutes beside the new. `record.state` has more fields at its end, and a gateway has a `.takes` file beside its copy of the show.
