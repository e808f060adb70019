# A take by pattern ran on for a machine that had nothing to do with it

## Found by
A model that tested the changes to recordings.

## How it showed
A machine with no cameras died, and a reload began a new take. 584 pictures were in both. With only one node cut off from an idle machine, Ctrl-C failed.

## Cause
To wait for a camera that a silent machine may have begun, the recorder moved its end. And it believed any one node.

## Fix
The end stays, and the recorder takes no more groups while it waits, unless such a camera turns up. Nodes list the machines that they hear and those that are silent, and a machine that any node hears is not waited for.

## Test
`test_a_take_that_waits_for_a_silent_machine_does_not_run_on` and `Directory.AMachineIsSilentOnlyWhileNoNodeHearsIt`.

## What was tried
Asking that all nodes agree would need no names, but a new or wiped node has never heard of the machine. Reading on and discarding frames would move the cursor past what a repeated command needs.

## Cost
`CameraList` has two more fields. A node of an earlier release is still believed alone.
