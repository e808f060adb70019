# A file of 19e255a8 had lost its end, and nobody noticed

## Cause
That release stored neither how long its ended files were nor what they held. So a recorder that went on with such a folder took a file that a bad copy had cut short for whole.

## Fix
The marks say enough. Whatever a reel wrote between one file's last mark and its next file's first is in one of the two, and the fragments' sample counts say which. A file is short if it ends within a box or a fragment, or if it has fewer pictures than that, less those that are kept in `unwritten`. It is then listed as longer than it is, and the usual recovery fetches the rest again.

Sound is not counted, since silence may have been added. So up to one write of it can end up in both files.

## Not chosen
- Looking only for a broken box misses a cut that falls just between two.
- Forgetting everything up to the next mark repeats up to a second of pictures.

## Test
`TroubledDisk.SoIsOneThatAnEarlierReleaseEnded`, which was a known issue, and `SuchAFileMayHaveBeenCutAnywhereOrNotAtAll`. Both use this release's files with the list taken out. The marks of 19e255a8 were compared only by reading its code.

## Cost
One file of 200 lines. Each start walks the box headers of the ended files that no list has, which only such folders contain.
