# One free-running camera took a beat

These two bugs are open, and only partly traced. 8c57bc14 has both. Neither splits once the genlocked cameras are declared.

## Found by
`sim --explore --buildings --standbys`.

| Seed | What the fits showed | Test in tests/known_issues |
| --- | --- | --- |
| 151400581 | After the agents restarted, the beat of 60 fps passed from a lone genlocked camera to a free-running one 116 ms away. That party counted as credible, and for some seconds gave six genlocked cameras of 50 fps a rate that was 34 ppm off. 295 of 7,918 exposures split | `distant_free_camera_takes_a_beat` |
| 151400638 | While agents restarted, the beat of 24 fps twice passed from a true pair to one camera 90 ppm away, which must be the one that was falsely declared. Six declared cameras of 29.97 fps were given that rate too. 3 of 4,512 exposures split | `falsely_declared_camera_takes_a_beat` |

## What is not known
Why the single camera won. No assumption covers either case exactly. In both, `Houses::join` let a party of one lead a party of six, which is the place to look first.
