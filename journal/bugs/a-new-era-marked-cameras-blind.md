# The first group of a new era called healthy cameras blind

## Found by
A model that tested the multiview.

## How it showed
About 3 s after all nodes had returned, every tile said "No node answers" for 0.2 s, in three restarts of three. `watch` showed one empty group with the camera `blind`, and no frame lost.

## Cause
Cluster time jumps at that group. The barrier compared its instant with the camera's last frame and the nodes' last answers, which were from before the jump. The multiview took the jump for an absence too, and showed it while its clock crossed the skipped time.

## Fix
That group marks no camera that was in step up to the jump, and a live reel counts its absence from the jump. The wall says "Catching up" for those 0.2 s. A restart of the multiview itself gave no false reason in two tries.

## Test
`LiveOutputs.MarkNoCameraForTheJumpOfANewEra` and `ViewerTest.AJumpOfTheTimeIsNoAbsenceUnlessTheCameraStaysAway`.

## Cost
A camera that stops just at the jump is marked one group later.
