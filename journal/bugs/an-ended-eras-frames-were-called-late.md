# A recorder called the frames of an ended era late

## Found by
A model that explored simulated shows (seeds 5000332 and 5002143 with `--blackouts`).

## How it showed
All nodes were wiped while a machine was cut off. On its return, a recorder named some of its frames `late`, though they were saved before they were due.

## Cause
The machine had timed them by the old era, so they could not be released at any time. But the recorder had gone past their instants, and asked that first.

## Fix
A recorder asks first whether it admits a frame's era, and calls it `unsynced` if not.

## Test
`old-eras-frames-come-after-a-recorder-has-passed.toml`.

## What was tried
The first guess was that the recorder gave up a hole too soon, and so lost good frames. They were in hand.

## Cost
None.
