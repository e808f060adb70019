# A run that passes while an output is away is called `lost`

This bug is open.

## How it shows

A live output that is 100 ms away is cut off while a camera is silent, and a whole run passes meanwhile. It calls those frames `lost`, though a replay gets them: `away_output_calls_frames_lost`. A near output fetches their headers in time, and names them rightly.

## Cause

It must name the run before the camera's next frame, and by then knows neither its times nor the stores' word of which frames came in time.

## What was tried

Only on paper. `slow_output` is false of frames that were late before the output went away, and `late` of those that came in time. Both [were used once, and taken back](whose-fault-a-gap-is.md#three-answers).
A new reason would be true, but plain clients that follow the protocol page know only nine. If stores told each run's first and last time, the lapse could be laid against them.
