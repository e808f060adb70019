# A copy that could make no note closed the original

## Found by
Reading what [the last fix](a-fresh-copy-answered-for-a-cut-off-machine.md) had left.

## How it showed
An agent started on a copy of a cut-off machine's folder, where it could make no `.note`. It closed the original, so `finish` could say safe while later frames were only in the original's spool. So did a virtual machine's clone whose note was deleted.

## Cause
`.sources` listed whom to close, and only the note said whom not to. So the loss of the note was read as proof. Even an agent that took the safe side forgot that at its next start, since it had made the list its own.

## Fix
`.sources` now has the boot of its last agent, and the last words that this agent inherited. So it gives the same three answers as a note: the same file in the same boot, the same file on a machine with no twin, or no proof.

## Test
`Note.NorACopyWhereNoneCanBeMade` and `NorDoesACloneWhoseNoteWasDeletedHoweverOftenItRestarts`. `AMachineThatCanMakeNoneStillClosesItsOwnAgents` guards plain restarts.

## Cost
Two fields at the end of `.sources`. An agent that can make no note closes its predecessor 4.7 s later after a reboot. One that finds an empty note after a plain crash no longer waits for that long.
