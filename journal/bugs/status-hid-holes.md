# The status page showed a recording with holes as healthy

## Found by
A model that tested the status page in a browser.

## How it showed
A recording lacked 368 pictures. Its row was green, with no frames in gaps.

## Cause
Frames that were never sent make no gap. `record` reports them as holes, which neither the diagnosis nor the page read.

## Fix
Holes are a warning with their count, which can be dismissed, and the row shows them.

## Test
`Lacks.ARecordingsHolesAreAProblemUntilDismissedButDoNotFailTheCheck`, and `test_a_recordings_holes_are_shown_and_any_camera_of_an_event_finds_it`.

## What was tried
Nothing else. `check` leaves this warning out, or one restarted encoder in a rehearsal would fail it.

## Cost
None.
