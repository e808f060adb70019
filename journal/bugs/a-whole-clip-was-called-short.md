# A whole clip was called short after a new era

## Found by

The real-time test of an archive that is served to wiped nodes.

## How it showed

`clip` failed with "an archive could not be read; the files are short". Its pictures were all there and right. `gaps.csv` named
each run's open tail as `unavailable`, at a time after the clip's end.

## Cause

A machine with no clock times its frames by the next era, so a clip reads on to where its end lies in any era that the view has.
That is a whole jump too far for a run of the earlier era. The files left out the frames beyond the end, but not the lacks there.

Wiped nodes once began afresh, so no jump lay between the archive's era and theirs. With keepsakes they begin above the old era,
and the reading reached the archive's end, where a forgotten machine may have more.

The first guesses were a wrong time of day and the new reasons for missing frames. Comparing the pictures ruled both out.

## Fix

A clip lacks nothing that follows, in its run, a frame that is past the end in its own era. The files go by the same rule.
The lack's own time was not used, since its era is only inferred from a manifest that may be old.

## Test

`test_with_every_node_wiped_it_gives_the_pictures_that_the_rings_gave`. There is none in virtual time, where `clip` does not run.

## Cost

One index for each run. A run that begins just after the end, and of which no frame can be read, is still named.
