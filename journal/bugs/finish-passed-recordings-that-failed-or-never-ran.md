# `finish` passed recordings that had failed, or had never run

## Found by
A model that tested the operator's tools.

## How it showed
It said safe, with no gap, in four cases: a recording's disk was full; the disk had filled and the recording had been given another; a recorder of the user's had never started; and the gateway had never started, or had been stopped in mid-show. The files lacked up to two thirds of the pictures.

## Cause
A failing task was excused by any running output of its name, and each restart of a recorder reads to the present before it fails to write. A task that had not failed was never awaited. And nodes forgot the show's list of machines 3 s after the last agent stopped.

## Fix
A failing task is excused only if it is known to be live. A task with no output is awaited, and so is a gateway that stopped before the cameras. Nodes keep the list for a day, or until an agent begins a show with no file.

## Test
`Finish.WaitsForAnOutputOfTheShowFileThatHasNeverReported`, `WaitsForARecordingThatFailsThoughOneOfItsNameHasReadToTheEnd`, `WaitsForAGatewayThatWasStoppedBeforeTheCameras` and `ReportBoardTest.AndAfterwardsUntilAnAgentBeginsAShowWithoutOne`.

## What was tried
Keeping the list made status call every machine stopped after a clean end. It now compares nothing once all have said goodbye. Asking instead that some runner be online hid a show of which nothing had started.

A model that tested the fix found two more ways, both mended: a gateway that was never reloaded with the file that has the recording (`WaitsForAGatewayThatRunsAnOlderShowFile`), and a stopped one, once the cameras had left status after 10 minutes. Two others are known issues: a spare that follows a gateway which was stopped, and nodes that restart after every agent and gateway has stopped.

## Cost
An output that the show file expects, and that has not reported for 10 minutes, must be named to `--without`, even if it is a live one.
