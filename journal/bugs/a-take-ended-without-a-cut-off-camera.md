# A take that ended inside a cut lacked a camera that began in that cut

## Found by
A model that tested the changes to recordings.

## How it showed
A camera first started 1 s into its machine's cut of 30 s, and a reload changed `to` 14 s later. 420 of its saved pictures were in neither folder, and in no `gaps.csv`.

## Cause
A recorder does not wait for a camera that no node knows, since it gets its frames whenever they come. That holds only while it runs.

## Fix
A node's list of cameras says how long a machine has been silent. A recording with a pattern, or a camera that it has not yet seen, puts off its end while one that fell silent before then stays so. Nodes report a silence for 75 s.

## Test
`test_a_take_that_ends_while_a_machine_is_silent_waits_for_a_camera_that_began_there`.

## What was tried
Waiting for every silent machine throughout would hold up the files for machines that have nothing to do with them.

## Cost
Such a take runs on for up to 75 s, and Ctrl-C in that time takes 15 s and fails, even if the machine has none of its cameras. A camera that begins in a longer cut is still missed by a take that ends in it. `CameraList` has one more field.
