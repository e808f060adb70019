# Seats with stale knowledge elected a second conductor

## Found by
A model that tested what a review of the design suspected, and one that tested clocks.

## How it showed
Two sides of a split each had a conductor, in three ways: a seat lost beacons and then power while another seat passed on; a seat was restored from a backup; and two blank seats met one whose seat had passed on.

## Cause
A seat passed once a majority had the charter on disk, but it is the succession that refuses the old holder, and that is written apart. A restored disk kept its vote. And blank disks voted whenever the seats of the oldest list were present.

## Fix
A charter counts as kept only with a succession that bears it out. A ring whose inode or birth time has changed must be admitted again. Blank disks vote unadmitted only if no seat knows of a silent member.

## Test
`ACharterIsKeptOnlyWithTheSuccessionThatItNames`, `ARestoredDiskMustBeAdmittedAgain` and `TwoMakeNoSecondMajorityWithASeatThatKnowsOfSilentMembers`.

## Cost
If most seats are blank or restored while any member is down, an operator must promote one. `ring.facts` and beacons each gain a field. A backup from before that field is not recognised.
