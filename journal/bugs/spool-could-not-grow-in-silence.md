# A spool on a failed disk spooled nothing, and nobody was told

## Found by

A model that tested saving.

## How it showed

Frames waited for 12 s on a machine whose disk gave EIO. The spool stayed at one block, and the log and status were those of a healthy twin.

## Cause

The error of a growth was thrown away. Status has one line for an agent, and "frames are not being saved" took it whenever the spool mattered.

## Fix

A disk keeps the error of its last growth, and the spool reports it. The spool's problem is logged by itself, and added to whatever else status says.

## Test

`SpoolTest.OneThatCannotGrowSaysSoBesideTheOtherProblem`.

## What was tried

Nothing else.

## Cost

None.
