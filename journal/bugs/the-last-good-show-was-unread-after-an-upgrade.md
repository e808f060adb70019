# The last good show file was unread after an upgrade

## Found by
A model that tested the operator's tools.

## How it showed
After an upgrade from 19e255a8, a machine whose show file had a mistake ran no camera or recording, though it had kept the last good one.

## Cause
e6d79400 appended a field to the stored plan without marking that a plan may end before it. Its author took the plan for a message between two programs of one release.

## Fix
The mark. We then compared every list of fields with that of 19e255a8, and found no other appended field without one.

## Test
`Plan.OneThatEndsWithItsTasksOpens`, which failed before. With the real program of 19e255a8, the recording goes on after the upgrade.

## Cost
None.
