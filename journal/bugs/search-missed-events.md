# The status page's search missed the events of most cameras

## Found by
A model that tested the status page in a browser.

## How it showed
Twenty cameras froze, and a search found the event for four of them.

## Cause
It searched the event's words, which name only a few.

## Fix
An event has all of its names, in `status.json` and in the logbook.

## Test
`HistoryTest.AnEventNamesEveryCameraThatItConcerned`, and `test_a_recordings_holes_are_shown_and_any_camera_of_an_event_finds_it`.

## What was tried
Nothing else.

## Cost
Only the latest events keep their names once there are 20,000 in all, or about 6,000 in a logbook.
