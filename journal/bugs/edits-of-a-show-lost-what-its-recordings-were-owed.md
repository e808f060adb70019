# Edits of a show lost what its recordings were owed

## Found by
Models that tested the operator's tools.

## How it showed
Frames were in no folder while `finish` said safe, after a recording was split, merged, moved or replaced, or had a camera taken out before it could write. Other edits left a hold that nobody owned.

## Cause
Only one start passed from a recording to its successor, and only to one with the same name or the same list of cameras. The former was then let off everything, whatever the successor had taken on. A restarted gateway did not know of recordings that had never begun.

## Fix
One invariant: whatever a recording was owed of a camera is in some folder, or some open hold owes it.

- A hold lists its *debts*: cameras, each with a period. A recorder with a new or emptied folder takes them all on, and also those of cameras that came and went while it could not run.
- A gateway gives each new heir its share, and reads the heir's hold back.
- The former is let off only if those holds cover its debts. Otherwise its last run goes up to the present, in a new folder if its own has gone.
- A hold of 19e255a8 does not say where its files stop. Its recording fetches the downtime itself, and if its folder is empty, the nodes say from when.
- A gateway also takes over the recordings of its last plan.

## Test
`ShowEdits.LoseNoFrameAndLeaveNoHold` draws edits, stops, crashes and archived folders in virtual time. `test_show_recordings.py` has a split and a merge on real processes. `HeldShow.ARecordingWhoseHoldIsOfAnEarlierReleaseIsStillOwedItsDowntime` has the upgrade.

## Cost
An heir that has begun cannot take on a past, so some frames can be in two folders, and an archived folder can be made again. With a hold of 19e255a8 and an emptied folder, what full disks overwrote meanwhile is not named.

## Also considered
Mending each find by itself, which bred regressions.
