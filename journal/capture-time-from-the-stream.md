# Capture time from an encoder's own clock

## The problem
A stream from another host needed a delay that was measured by hand, and went off air when its path slowed. Many encoders send their capture time, by a clock that may be wrong in any way.

## Checking the clock
All that can be seen is each frame's age on arrival, which a path changes as freely as a clock does.

| Option | Verdict |
| --- | --- |
| Doubt any growth of the least age, as for stamps that count | A path that slows by 200 ms would take the camera off air, which is what this was to end |
| Compare the time with the PTS | It shows nothing where both come from one clock, and a PTS from the camera's crystal drifts rightly |
| **Blame the clock only for the part of a step in the times that the arrivals did not share, or for a steady trend** | Chosen |

A trend is ten blocks of least ages that each move the same way, within a factor of three, at any block length from 1 s to 8 minutes. Eight blocks would line up by chance once in 20,000 looks, and ten once in 1.8 million.
With 8 ms of jitter and 1 ms declared, 200 ppm is found within 25 s, and a jump of one frame at its first picture. An hour of exponential jitter with a mean of 20 ms raised no doubt.

Nothing shows which side of a jump was right, so the doubt does not time out. It ends when the jump is undone, or when the clock had been plainly wrong before it. A clock that was once seen in the future stays doubted when a slower path hides that.

`--clock-error-ms` has no default. Vendors quote about 5 ms for NTP, so any default small enough for a group would be a guess labelled `declared`.

## SEI
A time is believed once another picture bears it out, and until then the picture counts on by its PTS. So one damaged message costs nothing, and a real jump shows one picture late.
Whether a timecode above 30 fps counts pairs is learnt from four labels in one second. The first version took a pair's second picture for its first when the camera had dropped the first, and a test of drops found that.

## Timecodes and the beat
A label is right only to a frame, so an anchored camera's beat gives the phase.

| Option | Verdict |
| --- | --- |
| Labelled cameras report no phase | A show of only such cameras would have no beat, and its exposures could split between machines |
| They report as any genlocked camera | Five of them outvote one anchored camera, and then snap to their own echo |
| **They report, marked, and the conductor leaves them out while it hears an anchored one** | Chosen. The view says which holds, and `ingest` asks its agent for a tick. |

Encoders round down, round to the nearest, or are exact. No window suits all three, and one that is safe for all would refuse half of all phases. The nearest tick is taken, as in recordings, and `--offset-ms` serves the rest.

A 30 fps camera may expose between two of its beat's 30 fps ticks, which the first version overlooked. The view now offers such ticks only while the anchored cameras are on them.

## Figures
With the encoders in another network namespace, delays of 30 to 700 ms, clocks 0.8 ms off, exposures 5 ms after their labels, and a path that slowed by 200 ms, every decoded picture of all five ways shared the local camera's instant.
Bounds were 1.8 ms, and 0.9 ms by timecode. A public H.264 sample with HRD fields reads as ffprobe reads it. The parsers and checks took 5.3 million fuzzed inputs with no failure.

## An outage pardoned a clock

The watch on a clock was forgotten whenever its stream paused, since the encoder might have restarted with another delay. On real processes, a clock that had jumped by 50 ms therefore went back on air after a network outage of 2 s, still wrong.
A watch that is in doubt now outlasts pauses and restarts of the stream. It ends when the clock jumps back, or `ingest` restarts.

A test of that in virtual time found one more pardon. A clock that was seen 300 ms in the future, and then hidden by a slower path, also went on air after an outage. That doubt now lasts too.
A clock whose frames still come before their time is forgotten as before: it will show again by itself, and its operator may have set it meanwhile.

A trusted clock is still forgotten, so one that jumps during an outage is not caught. It sends what an encoder does that has restarted with another delay, and those are common.
