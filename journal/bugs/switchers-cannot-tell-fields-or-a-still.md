# The plugins call HEVC's fields progressive, and hide a refresh after a still

## Found by
Reading, and now shown by two tests. Both are still open.

## Cause
HEVC codes each field as a picture of half the height, and libavcodec does not weave them. A source would have to, and halve its rate.

After a still of over 8 s, `ingest` begins a run. A live output is not told that it goes on from the last, so at a recovery point the decoder must assume a gap.

## What was weighed
`frame_num` going on would suggest that nothing is missing, but it has as few as 16 values. One real gap in 16 would then put damaged pictures on air, which is worse than a late one.

## Test
`PictureFormats.DISABLED_FieldsOfHevcAreNotCalledProgressive` and `PicturesAfterAStill.DISABLED_NoneIsHiddenAtARecoveryPoint`.
