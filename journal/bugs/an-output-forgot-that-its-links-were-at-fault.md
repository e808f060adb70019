# A live output forgot that its own links were at fault

## Found by

A model that explored simulated shows.

## How it showed

On a starved link, a camera that was added got only a `missed` gap of run 0, in 13 of 200 seeds. On a throttled one, frames that came just in time were `missed`, in 28 of 60.

## Cause

Each camera needed its own proof against the links, and links that have timed out give none. A queue counted only once it was 60 ms long, though a frame may have just 25 ms to spare.

## Fix

The proof belongs to the output, and stands until some store answers promptly. Queues of over 8 ms toward two nodes at once explain the frames that came in time.

## Test

The scenarios `camera-is-added-on-a-starved-link` over 20 seeds, `node-dies-as-an-output-is-cut-off` and `frames-queue-on-two-links-of-an-output`. The first show now passes all 200 seeds, and the last 192 of 200.

## What was tried

Counting frames that reached a store under 25 ms before they were due as on their way changed none of those shows, and was taken out.
A queue that comes and goes between two credits is still not seen, so `slow_output_is_called_missed` stays, as a sweep of that show. Stores would have to stamp each message for that.

## Cost

None.
