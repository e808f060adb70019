# An agent released cameras, and reported nothing unsaved, before it had read its spool

## Found by

A model that tested saving.

## How it showed

After a cut of 60 s and a crash, the scan took 3 to 5 s. A camera whose encoder ended meanwhile was released, and a recorder wrote off 3,540 frames that were saved a moment later. With a slow disk, `finish` said that it was safe with 7,204 frames only in the spool.

## Cause

The list of what was left behind is empty until the scan is over. Only the Account and the agent's own exit asked whether it was.

## Fix

The spool answers one question: whether more may turn up. Until it says no, no camera is released or accounted for, and at least one frame counts as unsaved. Frames that wait for a first anchor or for the clock count too. If the spool cannot be read at all, cameras are let go after 75 s, or after 5 s if it cannot even be opened, and the count stays.

## Test

`SpoolTest.ACameraThatEndsWhileItIsReadIsNotReleasedBeforeItsFramesAreSent` and `UntilItIsReadSomethingCountsAsUnsaved`.

## What was tried

Holding back the name until the scan ends was weighed, and would keep cameras dark for all of it.

The first version waited 75 s for a file that it could not open too. A model that tested recordings left another user's spool in the folder, and `record` and `clip` then got nothing of a camera that was live and saved. `OneThatCannotBeOpenedCountsAsUnsavedAndHoldsUpNoRecorder` shows it.

## Cost

A closed camera keeps its name until the scan ends.
