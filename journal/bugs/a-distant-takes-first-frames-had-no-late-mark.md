# The first frames of a distant take had no late mark

## Found by
The simulator's explorer.

## How it showed
A slow encoder 144 ms away opened its camera. At an output with a delay of 150 ms, its first two frames were due before any group marked the camera late.

## Cause
An output marks a camera late once it has heard of a newer run. The agent names that run only after its name is granted, so the news takes one and a half round trips.

## Fix
The request for the name comes after half a round trip, and stores already pass it on. A camera whose name is asked for again, with no newer run yet, is marked late.

## Test
The scenario `first-frame-of-a-take-is-marked-late`.

## What was tried
The plan was for stores to take the newest run from manifests. But a manifest lists a run only once it has begun, so it would have come no sooner.

## Cost
Five lines and one field. An output whose delay is under half a round trip still cannot know.
