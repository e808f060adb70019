# A jump of the time during a lapse made timely frames `late`

## Found by

A model that explored simulated blackouts, in seed 9327.

## How it showed

A live output was cut off while a new era began. It called 72 frames `late` that had been saved in time.

## Cause

Stores take the old era's last frames for older than they are, so they did not say that those had come in time, and the output believed their silence.

## Fix

A lapse in which the output enters an era stands up to then, as it does when a store has restarted.

## Test

The scenario `era-jumps-while-a-live-output-is-cut-off`.

## What was tried

That seed was listed for a false `unsynced`, which it no longer showed. The other such show, `output_closes_early_after_lost_racks`, has a true one: it retires a seat and then wipes the rest, so no node conducts again and every clock runs out. It passes without the retirement, and is a case of `cluster_waits_for_a_retired_seat`.

## Cost

Frames that were truly late in such a lapse are `slow_output` or `missed`.
