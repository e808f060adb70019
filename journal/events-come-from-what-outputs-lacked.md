# The status page's events come from what outputs lacked

## The problem
A trial in a browser found the page's present state right, and its events often wrong. A paused `ingest` gave two events in 8 of 11 tries. A freeze of 4.9 s was listed as 900 ms.
Three machines that were paused 8 s apart had all their frames charged to the third. A recording was listed where it had kept every frame, and not where it had holes.

The page had only counters, a second apart. It took a counter's growth for frames missed just now, and their number for the freeze's length. Both are false.
A late frame is named when it turns up, which can be a minute after it was due. A frame that was never sent is never named.

## Options
| Option | Verdict |
| --- | --- |
| Tune how near in time a counter and a problem must be | It cannot give a length for frames that were never sent, nor tell three overlapping silences apart. |
| Agents report breaks in their frames | It would find a quick restart, but an agent cannot know the wait for a keyframe at an output, or a recording's holes. |
| Outputs and recorders report each freeze: camera, start, end, frames and first reason | Chosen. It costs an output one store for each frame, and a calm show no bytes. |

A freeze has a number, so hearing it again changes nothing. It is charged to the event of its own camera or output whose start is nearest. A node is blamed only for a freeze that began with its failure.
Its ends are times of day, since cluster time jumps when all nodes restart, and would add 10 s to a freeze across that.

## What else it took
- Problems that are alike share a line once there are three. The history took that line for a new event, which is why the third machine got everything. It now looks at the line's parts, and joins only those that began together.
- Without a majority, a page recorded nothing but that, since it may be the one that is cut off. It now names the one node whose loss cost the majority, and drops that again if another page heard a majority all along.
- A camera that was stopped between takes also sends nothing. A silence is an event only if the camera was expected from its start.

## Limits
A page that starts in the middle of a long event knows only the last 10 s of short freezes. It shows the larger of its own count and the other pages', and asks them again when the event is over.

## On real processes
One run each, with ffmpeg cameras at 60 fps, a `watch` and a `record`.

| Fault | Before | After |
| --- | --- | --- |
| `ingest` paused for 3 s | Two events | One, with 133 frames and 2.2 s |
| ffmpeg paused for 4 s | Three events, and the recorder is listed though it kept every picture | One, with 279 frames and 4.65 s |
| An encoder killed, and back in 0.3 s | None | One, with the recording's 17 pictures |

## Without a majority

An encoder that paused just after the second of three nodes died had its freeze charged to that node. The history recorded nothing but the lost majority at such times, since the observer itself might be cut off, so the freeze found no nearer cause.
But a machine that is being heard is a witness whatever the nodes do. What it reports of its own cameras is now recorded without a majority. Silence of a whole machine still is not.
