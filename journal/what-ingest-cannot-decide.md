# What `ingest` cannot decide

Five known wrong answers had one form: two cases give `ingest` the same bytes at the same moments, and it guessed. Each now has a test of those twins, a default that is safe in both, and a way for the operator to say which it is.

| Twins | It used to | Now | The operator's word |
| --- | --- | --- | --- |
| Sound that drifts, and true sound behind a slower picture | Align it, up to 140 ms wrong | `assumed`: in streams and files, and in no group | `--locked-sound` |
| A path that slows by whole periods, and a drop that the stamps hide | Take it for a drop after 10 s | `unsynced` until frames are quick again, or the encoder restarts | `--hidden-drops` |
| Stamps that grow late, and a slow camera | Follow them, up to 8 ms | The creep widens the bound, until eight stamps in a row keep to their times | None |
| Pictures that all waited for sound, and a slower encoder | Align them, up to 14 ms wrong | `assumed` until enough quick frames have come | None |
| A picture that lost 16 packets of bare UDP, and a shorter one | Say nothing | `check` names the camera | Use RTP or SRT |

A model that did not write this checked the twins. It passed those of sound, of the slower path and of bare UDP, which are now the manual's assumptions. It did not pass late stamps: a steady creep is still aligned with no label, so that stays a known issue.

## Sound
We thought of calling only *held* sound assumed. But free sound beside a picture is allowed a whole frame of lateness before it is doubted, which is five times a group's half window. So all sound beside a picture is assumed. Sound alone is checked against its own arrival, and stays aligned.
The cost: a program that takes sound from a group's frames must give `--locked-sound`, or read `to_decode`.

## Late stamps
The first version cleared the doubt after four stamps within 1 ms. In 300 modelled spells of lateness, scattered stamps did that by luck in dozens, and left errors of up to 8 ms unstated. Eight within 0.5 ms left eleven, all from a count that ran on across a step of phase. With that mended, none is over 2 ms.

## Pictures that wait for sound
These are the worst errors of aligned pictures over 20 seeds, at 25 to 60 fps, against each stream's own least delay.

| Rule | 1 track | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Twelve frames within 3 ms of the quickest | 2.1 ms | 6.5 | 8.8 | 9.5 |
| The same, and 30 s of watching behind several tracks | 2.1 | 1.0 | 1.2 | 3.2 |

We had expected quick frames to be merely rare. In fact the tracks beat against the pictures, so the quickest rise and fall over many seconds, and tilt the line as a drifting clock would. With 10 ms of jitter as well, four tracks were still 8 ms wrong, so several tracks need 24 quick frames. Four of different codecs may then never align.
Calling such frames `unsynced` took ordinary `ffmpeg -re` streams out of `serve` for 30 s, and failed three tests of whole streams. So they are `assumed`.

With one track, four quick frames are enough, so that `ffmpeg -re` is aligned within seconds. On a path that also jitters by 10 ms, that leaves errors of up to 7 ms, which is a known issue.

Two cases cannot be seen. A wait that never varies, such as 20 ms Opus beside 25 fps, is part of the delay that is declared. And if a relay strips several tracks of sound but keeps their timing, only the share of quick frames shows it: 15 of 240 such models were aligned up to 9 ms wrong.

## A starved encoder's rate
This one was decidable. Frames that are stamped in bursts from the very first gave a rate from the bursts' short intervals. Their mean interval is now used, and the stated rate if it has room.
