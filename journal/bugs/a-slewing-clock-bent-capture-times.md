# A time of day that slewed bent `ingest`'s capture times

## Found by

A model that read the timing of `ingest`.

## How it showed

While the clock slewed by 0.5% or more, stamps were read wrongly, and the camera seemed to change its rate. At the 8% that chrony uses, every frame was taken to lie beside a step.

## Cause

A stamp was read from the next sample of the clock, up to 50 ms later, as if the clock ran true. The cadence had only steps of over 0.5 ms taken out.

## Fix

Stamps are read between two samples, and a sample at a bend is kept. A gain that the last measured slew explains is no step. The cadence has any gain of over 0.1% taken out.

## Test

`ClockHistory.ASlewBendsNeitherStampsNorTheirCadence`.

## Cost

The start of a fast slew still passes for a step, which leaves about 100 ms of frames `unsynced`.
