# A recorder that was closed far behind named nothing of what it lacked

## Found by

The simulator, as a model explored with it.

## How it showed

In two simulated shows a recorder was closed minutes behind the present, and over 800 saved frames got neither a release nor a gap.

## Cause

A last group named only the camera that was being waited for. And a recorder steps on once no camera has been on air for 5 minutes, but an agent whose backlog no disk would take counted as on air for ever.

## Fix

A recorder that is closed over 5 s behind names the rest of every camera, as `slow_output` where stores have more. So does a rewound output that is closed while it waits for a camera. An idle camera whose machine is silent gets a gap of run 0.
A camera is on air while its agent's account changes.

## Test

`RecorderWait.OneThatIsClosedAsItWaitsNamesWhatItHadNotReached` and `LongHistory.ABacklogThatNoDiskTakesDoesNotKeepAnEndedShowFromIt`.

## What was tried

The first version called every camera `slow_output`, which was false for frames that were never saved.
On real processes, a recorder that had stopped just short of a machine's silence still closed with no gap. Virtual time did not repeat that; the control of `long_cut_hides_new_camera` shows it.

## Cost

A program that closes a recorder on purpose while it is behind gets those gaps too. Outputs with a `start`, and `record`, know where they end, and do not.
