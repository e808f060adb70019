# A live output went back in true time at a jump that nobody had measured

## Found by
A model that explored simulated shows (seed 4008740 with `--blackouts`).

## How it showed
An era lasted 90 ms before the nodes stopped again. One machine heard of it, and another coasted on. A live output then went back by up to 850 ms.

## Cause
With no measurement, a live output admitted all of the old era's frames. It stays on the old time while any camera is inside a bundle, and cameras whose bundles are out of step kept it there.
When it did cross, it released the new era's frames from the jump on, as far as they were not too old.

## Fix
The output knows both times roughly even where it cannot certify them. While it stays behind, old frames that are surely past the jump are `unsynced`. When it crosses, so are new frames that surely precede what it has sealed.

## Test
`machine-coasts-past-an-unmeasured-jump.toml`.

## What was tried
These were weighed on paper. Refusing only the new era's frames would cost B-frames their references, where a bundle spans the jump. Taking the rough skip for a measurement would make it stand for good, against a better one.

## Cost
A few more frames are `unsynced` at such a jump.
