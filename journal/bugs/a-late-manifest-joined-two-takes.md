# A late manifest joined two takes

## Found by
A model that tested the saving of pictures before a first keyframe.

## How it showed
A camera opened again in mid-GOP, and its file got pictures without their references.

## Cause
Their off-air run came before its manifest. A run with no manifest and no keyframe passes for an earlier release's, which goes on unbroken.

## Fix
Those releases had no off-air runs, so such a run is never guessed to follow on.

## Test
`Copying.AnOffAirRunWhoseManifestIsLateDoesNotFollowOn`.

## Cost
If such a run does follow on, its pictures up to the next keyframe go to `unwritten`.
