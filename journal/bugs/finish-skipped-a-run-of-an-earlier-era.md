# `finish` skipped a run that an earlier era dated

## Found by
A model that followed up a review of the design.

## How it showed
It said safe while a crashed recorder lacked 91 frames of a machine that had missed two restarts of the cluster.

## Cause
A merge had put back a plain test of overlap after the one that allows for eras.

## Fix
The run is tested against the hold's span as its own eras count it. Only deleting the line would have charged each later run of doubtful time to every finished recording.

## Test
`Finish.ARunThatAnEarlierEraDatesIsOwedByItsTrueTime` and `Finish.ADoubtfulRunFromAfterARecordingIsNoPartOfIt`.

## Cost
None.
