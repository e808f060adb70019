# Mixed rates in an editor's project

## The problem
Every test of `export` used 60 fps. A show with seven rates and codecs put genlocked cameras of 25 and 50 fps 20 ms apart, which is a whole frame of its timeline.
Each file rounds its pictures to the timecodes of its own rate. The house signal has any phase against the time of day, so that happens half the time. It also drifts, so at 50 ppm the error comes and goes every 400 s.

## Options
| Option | Verdict |
| --- | --- |
| Say in the manual that rates agree only to half a frame of each | It did say so, but an editor would still cut a frame late. |
| Keep each file's exact start in its header | That is right for only the first minutes of a drifting show. |
| Give pictures their exact times in the file | Editors want a constant rate, and one timecode would no longer be one exposure. |
| Note the phase at each keyframe | Between a skipped timecode and the next keyframe, the error would be doubled. |
| Keep the changes in `notes.json` | That file is replaced whole, and 240 cameras make some 26,000 changes in 12 hours. |
| **Append a row to `half-frames.tsv` at each picture where the rounding changes** | Chosen. Only cameras of about 30 fps or less need it, since timelines end at 60. |

`export` cuts the angle at each row, and moves the rest by half a frame. The first version let a move leave a gap of one frame, which would flash black, so the picture before is now held. Showing the next one early put that one out of place.
A lost row costs only the correction, so a failure to write one holds up no picture.

## Result
In a test whose house signal drifts through a whole frame, either way and from three phases, each of 1,000 slow pictures is with its fast one, except at most one where two share a timecode. On real processes the 25 and 50 fps angles agreed too.
A camera that is faster than the timeline is still placed by its own timecode, so the timeline may show the exposure beside the others'.

## What else that show tried
Cues of each camera to channels of five formats showed the right picture, with HEVC's open GOPs, 10 bits, 4:2:2 and interlacing. A clip from its archive was the rings' clip.
In 53 ways of damaging that archive, a clip was unchanged, named what it lacked, or was refused with the cause. The API refused an instant that was written with a decimal point, and now takes it.
