# A new order of the beats split exposures in a take's first seconds

## Found by
The simulator, in `--edges` seeds 9205108 (all declared) and 9200315.

## How it showed
Two cameras of one rate, on one machine, had one exposure at instants 0.6 ms apart. It happened only where a tick of another rate was that near, and only in the first seconds.

## Cause
Where two beats' ticks nearly meet, the later in the view's order comes to the earlier. The conductor reorders beats until they have settled, "while no instant depends on the order yet". But instants did. The order had no start time, so a frame that a quick encoder had handed over was placed by the old order, and its twin in a slow encoder by the new.

## Fix
A new order has a start, as segments and sharing do. Each beat keeps its former places, and when they ended.

## Test
The scenario `beats-change-order-behind-a-slow-encoder`.

A real run of `scripts/conformance handovers` once split 3 exposures behind an encoder that held its first frames for 2 s. That fits this cause, but was not traced. With the fix, such an encoder split nothing through handovers in 300 seeds of `first-cameras-of-a-rate-begin-late`, or in 300 shorter shows, most with two rates.

## What was weighed
Never reordering a published beat needs no field. But the first fit comes after 200 ms, before anything shows which party is sure, and [a good order](../grouping-and-beats.md) is what keeps families of rates together.

## Cost
One list in each beat, and no new duration. Agents of an earlier release go by the latest order, as they did.
