# What `ingest` cannot decide

Five known wrong answers had one form: two cases give `ingest` the same bytes at the same moments, and it guessed. Each now has a test of those twins, a default that is safe in both, and a way for the operator to say which it is.

| Twins | It used to | Now | The operator's word |
| --- | --- | --- | --- |
| Sound that drifts, and true sound behind a slower picture | Align it, up to 140 ms wrong | `assumed`: in streams and files, and in no group | `--locked-sound` |
| A path that slows by whole periods, and a drop that the stamps hide | Take it for a drop after 10 s | `unsynced` until frames are quick again, or the encoder restarts | `--hidden-drops` |
| Stamps that grow late, and a slow camera | Follow them, up to 8 ms | The creep widens the bound, until the stamps make it up; past 3 ms, `assumed` | `--prompt-stamps` |
| A path that returns slower from an outage, and a clock that wandered in it | Align it, up to 15 ms wrong for each minute out | The step widens the bound; past 3 ms, `assumed` | `--hidden-drops` |
| Pictures that all waited for sound, and a slower encoder | Align them, up to 14 ms wrong | `assumed` until enough quick frames have come | None |
| A picture that lost 16 packets of bare UDP, and a shorter one | Say nothing | `check` names the camera | Use RTP or SRT |

A model that did not write this checked the twins. It passed those of sound, of the slower path and of bare UDP, which are now the manual's assumptions. It did not pass late stamps, since a steady creep was still aligned with no label. That led to the debt that is described below.
Another model then passed what is left of late stamps and of slower paths, if a path's creep was held to the same limit as that of stamps. It had been followed up to 1,500 ppm, where its twin is no healthy camera.

## Sound
We thought of calling only *held* sound assumed. But free sound beside a picture is allowed a whole frame of lateness before it is doubted, which is five times a group's half window. So all sound beside a picture is assumed. Sound alone is checked against its own arrival, and stays aligned.
The cost: a program that takes sound from a group's frames must give `--locked-sound`, or read `to_decode`.

## Late stamps
The first version cleared the doubt after four stamps within 1 ms. In 300 modelled spells of lateness, scattered stamps did that by luck in dozens, and left errors of up to 8 ms unstated. Eight within 0.5 ms left eleven, all from a count that ran on across a step of phase. With that mended, none is over 2 ms.

That forgave any lateness that held steady. `LatenessWatch` now keeps a debt: all that the times have fallen behind the camera's own measured pace, which may be no slower than a crystal allows. It was tried with steps, ramps and growth at 2 to 60 fps, and with healthy cameras that drift, drop frames and have busy spells.

| Rule | Result |
| --- | --- |
| Let the error decay by a crystal's tolerance, as before | On paper, 8 ms is forgotten in 80 s, and the label is false again |
| Book each step of 2 ms at once | A healthy camera at 10 fps kept a debt of 2.2 ms after a busy spell, since it rose in one step and fell in several small ones |
| Count periods by the latest reading of the rate | A camera at 60 fps never came back from a minute of late stamps. It did once only a change of a tenth counted as a new rate |
| Book what has lasted for 10 s, by the camera's nominal rate (kept) | No aligned frame is 4 ms off, no error is understated by 2 ms, and healthy cameras lose under 2% of their frames from groups |

Such frames are `assumed` and not `unsynced`, because the twin is a healthy camera, whose streams must not go dark.
Three cases are left that no default can cover without doubting every camera: lateness that was there from the first frame, lateness that has always grown as slowly as a crystal drifts, and lateness of whole periods, whose twin is a dropped frame. A still, too, starts the phase afresh.

## A path that returns slower
The line under the arrivals knows its slope from 10 s of frames, so after a minute of silence its doubt swallowed a step of 15 ms. `SilenceWatch` measures the drift over all that was heard, before the silence and after, and what that does not explain counts as error.
Adding the whole doubt to the bound would be simpler, but by our arithmetic it would take every young camera out of its groups after any still. Until 30 s have been heard, a drift that no crystal could have is taken for [the encoder's wander](bugs/wander-was-carried-over-an-outage.md).
Over 128 models, with outages of 3 to 600 s and steps of up to 12 ms, no aligned frame is 4 ms off. Judging only the end of each line left 4.7 ms in the frames that were held for it, so each frame is judged.

Trying that on pictures which wait for sound found two more wrong answers.
- A path that slowed by less than the usual wait needed no outage. No frame looked late, and the line moved up to 17 ms half a window later. A quarter of a window with no *quick* frame now counts as a silence. Doing that for a line that was still rough kept healthy cameras out of groups, so it needs a good one.
- A healthy camera was 6 ms off after an outage, when the middle of its window lay in the silence. The line is now fitted at the frames' mean there. Using the mean always put 1 quiet screen in 200 off air.

With 10 ms of jitter as well, the line before an outage is too rough to show a step of 5 ms, so its error counts too. The cost is that such a camera, though healthy, can stay `assumed` for minutes after an outage, or until its encoder restarts.

## Pictures that wait for sound
These are the worst errors of aligned pictures over 20 seeds, at 25 to 60 fps, against each stream's own least delay.

| Rule | 1 track | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Twelve frames within 3 ms of the quickest | 2.1 ms | 6.5 | 8.8 | 9.5 |
| The same, and 30 s of watching behind several tracks | 2.1 | 1.0 | 1.2 | 3.2 |

We had expected quick frames to be merely rare. In fact the tracks beat against the pictures, so the quickest rise and fall over many seconds, and tilt the line as a drifting clock would. With 10 ms of jitter as well, four tracks were still 8 ms wrong, so several tracks need 24 quick frames. Four of different codecs may then never align.
Calling such frames `unsynced` took ordinary `ffmpeg -re` streams out of `serve` for 30 s, and failed three tests of whole streams. So they are `assumed`.

With one track, four quick frames were at first enough. On a path that also jitters by 10 ms, that left errors of up to 7 ms, because a frame is quick only if both of its waits are short.
We hoped for a better estimator. These are the worst errors of a line's end in 600 such models at 30 fps.

| Frames seen | The line as it is | With its slope shrunk to none |
| --- | --- | --- |
| 45 | 6.6 ms | 5.8 |
| 150 | 5.9 | 5.7 |
| 300 | 6.0 | 5.7 |
| 900 | 3.4 | 3.9 |

So the arrivals do not hold the answer, and each line now states its error. That is twice the spread of its 16 quickest frames, kept between 5 and 7.5 times the root of jitter times usual wait over frames seen.
The spread alone is sometimes small by luck, which left 6.1 ms, and is too slow on a clean path. Jitter from the most alike third of the intervals left 7.6 ms at 60 fps, probably since frames that come together are all alike.
Over 840 models of 25 to 60 fps, three codecs and 1 to 20 ms of jitter or polling, the worst aligned frame is now 3.9 ms off. The stated error is an estimate: in the worst frame of all, it was 3.7 ms too small.
The cost is time as `assumed`: 2 to 6 s with 1 ms of jitter, and 20 s to over a minute with 10 ms, as from `ffmpeg -re` over RTP.

Two cases cannot be seen. A wait that never varies, such as 20 ms Opus beside 25 fps, is part of the delay that is declared. And if a relay strips several tracks of sound but keeps their timing, only the share of quick frames shows it: 15 of 240 such models were aligned up to 9 ms wrong.

## A starved encoder's rate
This one was decidable. Frames that are stamped in bursts from the very first gave a rate from the bursts' short intervals. Their mean interval is now used, and the stated rate if it has room.
