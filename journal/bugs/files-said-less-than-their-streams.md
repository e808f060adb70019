# Files said less than their streams did

## Found by
Models that read public reports of other recorders, and then read our files as strict players and editors do. ffmpeg, which our tests use, forgives all of these.

## How it showed
- After an encoder restarted with another preset, the header kept the old parameter sets. A reader that takes them from there decoded nothing right.
- After a hole of 3 s, a conversion to PCM had all later sound 3 to 4 s early, since it counts samples.
- A clip's timecode track included the hidden lead-in, so each angle of one clip had another length.
- AAC that had been saved with two ADTS headers was refused by the muxer, which ended the recording of every camera.

## Cause and fix
**Parameter sets.** A part went on while the size and rate stayed. Three cures were weighed:

| Option | Verdict |
| --- | --- |
| Always write `avc3` and `hev1` | True, but many editors want `avc1` and `hvc1`, and nearly all files deserve those. |
| A new part at every change | An encoder that rewrites its PPS as it goes would get a file for each GOP. |
| **A new part where an encoder has restarted with another SPS. Otherwise the header's type is changed in place.** | Each header is true, and only streams that vary pay for it. |

At first any other set began a part. An older test showed that a restart with only another quality, which changes the PPS, had always stayed in one file, and it still does.

**Sound.** A hole is filled with frames of silence in the track's own format, spread so that the next real frame keeps its time. Filling by a running count of samples would also have corrected drift, but with a click every few minutes, so only a hole is filled.
Guessed times wander, so between those a hole must be 250 ms long.

**Lengths.** libavformat gives the timecode track the picture's length before its edit list, and has no option for that. `mend_lengths` corrects the finished header.

**Two headers.** The writer takes off every header. A file that still cannot be written now fails alone, as [the copier](../record-as-a-copier.md) describes.

## Tests
`AHeaderHasItsPicturesParameterSetsOrSaysThatTheyVary`, `ItsHeaderSaysWhenParameterSetsVary`, `AHoleInSoundIsFilledSoThatCountingSamplesKeepsTheTime`, `IsAsLongAsWhatItShowsInEveryTrack` and `SoundThatWasSavedWithTwoHeadersIsWritten`.

## Cost
An hour without sound adds about 170,000 small samples to its file. A format that libavcodec cannot encode still has its hole.
