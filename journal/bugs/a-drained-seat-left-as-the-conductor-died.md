# A drained seat left just as the conductor died, and none was elected again

## Found by

A model that explored simulated shows with racks.

## How it showed

Seven nodes had three seats. One seat was being drained when the conductor's rack lost its power and disks. No node conducted again, though two spare nodes were up.

## Cause

A leaving seat stopped voting, and only then did the conductor name its heir. If the conductor died in between, one seat was left, and nobody could name another.

## Fix

A seat that drains for good says so, and is asked at once to pass its seat to a spare node, just as when seats spread over racks. It names the heir itself, so the move needs no conductor once it has begun. A drain for a restart moves nothing.

## Test

`Seating.TheConductorMayDieJustAsADrainedSeatLeaves`, and the scenario `rack-fails-during-a-drain`.

## What was tried

Only on paper: a seat that gets no answer could vote again. The conductor may have named an heir on the other side of a cut, and the seat would then have two votes.

## Cost

A drain that is called off does not bring the seat back. Beacons have an appended field. With no spare node, or none that has the time, a seat still leaves as before.
