# A copy of a data folder closed an agent that was still running

## Found by
A model that tested backup, restore and upkeep.

## How it showed
A second agent that started from a copy made a complete output end the first one's camera. A spare from a backup made `finish` say safe while the cut-off original had 300 unsaved frames.

## Cause
Any agent whose `.sources` named another closed it. Nothing showed that the original had run on after the copy.

## Fix
An agent keeps a note beside its spool, with the highest number that its watermarks can reach in the next 2 s. A successor publishes that, and closes nobody who has said more. One that has the very same file in the same boot holds its lock, and needs no such proof. So a plain restart works even if the note is out of date.

## Test
The first three `Note` tests in tests/show.

## What else was weighed
Putting the note in `.sources` would replace a file five times a second. That needs free space and two syncs, and makes a backup of the folder meet files that vanish.

## Cost
After a reboot, the last agent is closed 3.5 s later. If its note could not be written, that takes `--without`. Watermarks are now numbered by the millisecond. A copy that is made during a cut [needed more](a-fresh-copy-answered-for-a-cut-off-machine.md). A folder with no note [has a fix of its own](a-copy-with-no-note-closed-a-live-agent.md).
