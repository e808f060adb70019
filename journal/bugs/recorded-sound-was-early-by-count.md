# Recorded sound was early for editors that count samples

## Found by
Models that followed the manual and tried faults from public reports.

## How it showed
Sound was up to 0.9 s early throughout a file. With a clock 800 ppm slow, it also came 90 ms earlier in two minutes.

## Cause
Nothing filled the time before a track's first frame, and holes were measured from the last stamp.

## Fix
Each track counts its samples from the file's start, and silence fills what the count lacks. The same runs then gave 30 ms and 4 ms.

## Test
`FileTimes.SoundThatBeginsLate…` and `SoundOfASlowClock…`.

## Cost
A slow clock gets a silent frame now and then. `record.state` and the marks have the counts appended.
