# `finish` passed parts of a show file that had not run

## Found by
A model that tested the operator's tools.

## How it showed
It said safe though a gateway had never been given the new file, once the agent that had it was stopped. It also passed a machine that had run only at the rehearsal, and now had the whole show in its spool. With `--show`, it passed a camera and a library's recorder that never started.

## Cause
Nodes went back to an older file 3 s after the newer one's last report. Any earlier agent of a machine's name counted as its having run.

## Fix
A file still counts after its machine has stopped on purpose. `finish` expects a machine again if it last ran before every open recording, and before another agent started. With `--show`, it expects each camera to have a run, and each library output to have a hold or be known to status.

## Test
`ReportBoardTest.TheNewestShowFileStillCountsOnceItsMachineIsStopped`, `Finish.AShowFilesCamerasAndLibraryOutputsMustHaveRunToo` and `Finish.AMachineThatRanOnlyBeforeThisShowHasNotRunItsPart`.

## Cost
A machine that was rightly stopped that early needs `--without`, or to be taken out of the file. So does a library's live output that ended over 10 minutes before `finish --show`.
