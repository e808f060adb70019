# A route from a camera that never came skipped a GOP

## Found by
A model that tested the clients.

## How it showed
Readers got their first picture 4.1 s after `route` returned.

## Cause
A stream drops its first 300 ms while it learns its tracks, and that took the cut's keyframe.

## Fix
While readers have had no picture, the wanted camera is watched for 300 ms before the cut. Its last sound goes with the keyframe, and the stream starts at once.

## Test
`test_a_route_from_a_camera_that_never_came_starts_at_the_cut`.

## What was tried
Keeping those 300 ms and sending them late would pass the age limit. Starting at once without the sound would change the tables under the readers.

## Cost
Such a route can take 300 ms longer.
