# framealignsrc's sound ended pipelines, and was short after each break

## Found by
A model that tested the connectors.

## How it showed
A mono camera ended a recording with an error, and any camera ended a pipeline with `audiomixer`. In a file, each break moved all later sound 0.11 s earlier.

## Cause
The source guessed stereo for its first silence, and then changed its caps. It stated no caps until its first buffer, which came 50 ms after the latency that it declared. And it went from silence, which runs 100 ms behind the clock, straight to sound.

## Fix
It states 48 kHz to a mixer at once, and declares its true latency. Its first buffer waits for the first sound, which fixes the channels for good. That wait ends 300 ms after the pipeline's first picture, or after 4 s. Each buffer starts where the last one ended.

## Test
`tests/switcher/test_source_sound.py`.

## What was tried
Stating stereo at once to every element, and the true count before the first buffer, left `wavenc` in stereo.
Telling the mixer from the source's own thread still ended 1 start in 240 on busy cores. The mixer gets its clock before its base time, and so finds its deadline long past. The source now tells it while the pipeline is being paused.

## Cost
A pipeline with sound has 110 ms more latency at sinks that keep time. A camera that starts after its pipeline is mixed to stereo, unless the caps ask for another count.
