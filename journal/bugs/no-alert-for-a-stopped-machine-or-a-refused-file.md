# No alert fired for a stopped machine, or for a refused first show file

## Found by
A model that tested the operator's tools.

## How it showed
A capture machine was shut down in mid-show, or a gateway recorded nothing because of a mistake in its file. `framealign_not_running` stayed at 0.

## Cause
The metric counted neither cause.

## Fix
It counts a stopped machine while any camera still sends, and a machine that refused its file and runs nothing.

## Test
`ShowFile.AMachineThatIsShutDownRaisesTheAlertWhileOthersCapture` and `ShowFile.ARefusedFileRaisesTheAlertIfNoEarlierOneRuns`.

## Cost
Shutting machines down over more than a minute at a show's end fires the alert, until the last camera stops.
