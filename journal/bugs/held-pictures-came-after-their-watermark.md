# Pictures that an encoder or a pipe held came after their watermark

## Found by
A model that tested recorders, with the manual's own ffmpeg command and no fault.

## How it showed
- A still of 14 s cost a complete output 31 saved pictures, and `finish` failed.
- So did an agent that stopped cleanly for 4 s, with 60.
- A new `to` in a still left the old recording's hold for good.

## Cause
A watermark allows 3.2 s for a camera with no open run. `ingest` ends a run after 8 s of silence, so that a spare can have the name, while x264 still holds ten pictures. An agent's goodbye says that nothing more will come, while its pipes keep filling. So our own connectors broke our assumption about encoders.

## Options
| Option | Verdict |
| --- | --- |
| Keep the run open | It keeps a spare off the air, and says nothing across a goodbye. |
| Hold back the whole machine's watermark | Every idle camera of every output would wait for one screen. |
| Put each camera's time in the watermark | Nodes keep no watermark of a source that has said goodbye. |
| List it in the manifest | **Chosen.** It changes once for each still. |

## Fix
- After 5 s of silence, `ingest` says between which times its encoder may hold frames. It says nothing of an encoder that it knows to be gone, or that has no B-frames and was prompt.
- Only the user's encoder has a named pipe open for writing, so `ingest` sees it leave. Both `ingest` and the supervisor used to hold it open that way.
- An agent that stops lists its open pipes. That lapses when its successor has frames of the camera, or when the pipe closes.
- A complete output waits for that camera until those frames are a patience old. Counting from their capture spares each later replay the same wait.
- A show's retired recording waits with no limit. One that was stopped by hand still ends at once and warns, since the nodes keep what turns up and the command can be repeated.

## A wrong guess
The span first began at the last picture that `ingest` had sent. In two stills of four, B-frames from before it were still in the encoder, and were `late`.
They are now awaited, but [half a bundle](the-edges-of-a-long-still.md) still breaks that GOP.

## Longer in the pipe
After 10 s there, a first stamp passed for a wrong clock. 400 pictures were `unsynced`, and dated up to 13.6 s late with a bound of 2.1 s. If bytes are waiting when `ingest` opens its pipe, it now believes stamps from as far back as the pipe can have been kept.
Their run can also be listed before its first frame, and a complete output then went on to 13 s before that. An empty run no longer ends the wait. Both took ten lines.

## Test
`Expecting.*` in virtual time, and `test_expected_frames.py` with x264.

## Cost
About 290 lines, one message, one appended list, and one named duration, the pipe's 30 s. No new state of a hold.
An encoder that holds pictures and dies behind UDP or RTP now stops a complete output for its patience, where it was 12 s. A recording that ends after that waits until the encoder or `ingest` does, though `finish` says safe.
