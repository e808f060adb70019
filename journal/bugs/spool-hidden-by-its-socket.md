# The next agent did not find its spool if its socket's path differed

## Found by

A model that tested saving.

## How it showed

An agent was killed with 8 s in its spool, and started with another `--socket`. It sent none of 361 frames, logged nothing, and `finish` said that it was safe.

## Cause

A spool's file name has a hash of the socket's path, so that agents which share a machine and a name each have one. Nobody looked at the other files of that name.

## Fix

An agent lists the unlocked spools of its name as it starts. Once it has run for 5 s and reaches a node, it opens those that are still unlocked, sends what is this cluster's, and deletes each that is then empty. `Spool` now stands for all the files, and `SpoolFile` for one. The names on disk are unchanged.

## Test

`SpoolTest.OneThatAnAgentOfItsNameLeftElsewhereIsSentToo`, `Of/StoredSpool`, which uses files of the last release, and `test_they_do_so_if_the_next_agent_has_another_socket` with real processes.

## What was tried

Opening them at once was weighed. After a reboot, the first of two agents with one name would take the other's file, and the other would tell recorders that nothing earlier is coming. One file for each name would have stranded those that are on disk today.

The first version closed such a file as soon as its last entry was gone. If that was dropped during a read, the read never ended, and its camera loaded nothing more from any spool. `SuchAFileIsNotClosedUnderARead` shows it.

## Cost

With such a file in the folder, recorders wait 5 s longer after the agent's restart.
