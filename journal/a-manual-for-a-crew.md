# A manual that a crew can read

## The problem

The README, the changelog and `docs/` had 40,400 words, written a feature at a time and squeezed after each. A review found sentences that no newcomer could read.
The glossary had 19 rows, and the architecture page never followed a frame. Figures stood on twelve pages, and assumptions on four. The changelog's 8,000 words mostly listed the fixes of five builds.

## Options

| Option | Result |
| --- | --- |
| Squeeze further | Not tried again, since it caused the problem: the reason is what a squeezed sentence loses first. |
| Add a tutorial beside the reference | Rejected. Each fact would stand twice, and one copy would go stale. |
| Keep each figure beside its feature | Rejected. Each page then carried its own method and past runs, and the same show had different results on different pages. |
| Give figures, assumptions and terms one page each, and spend the words on reasons | Chosen. `docs/` grew from 31,500 words to 33,700, the changelog fell to 2,200, and the whole to 36,900. |

The changelog keeps each old upgrade step that still applies. Its rolling upgrades went, since protocol 2 stops everything anyway. Its lists of fixes and their costs went too, since this journal has them.

## Running the examples

A test read only the show file's examples. So we installed the packages in a bare Debian 12, gave each of eight machines a network namespace, and ran the examples as cut from the pages.
A script stood in for `systemctl`, and ran each unit's command as its user. Times of day and busy ports were replaced, and rings were made small.

| Example | What happened | The fix, all in the text |
| --- | --- | --- |
| A standby | `from = "srt://:9001"` was refused | An address and a delay that `ingest` takes |
| Upgrading on air | It would wait for ever on `localhost`, where a node with an address of its own does not listen | The node's address |
| A replay | Pasted whole, its first request came before the multiview listened, and `curl -s` hid that | Two blocks |
| GStreamer's timer | `timeoverlay` is in none of the packages that the page named | The `apt` line, with `gstreamer1.0-x` |
| `finish` | "Stop the encoders, and leave the agents running" cannot be done where the agent runs them | Stop that agent |
| OBS as a source | Its pictures were `assumed` until 52 s after it connected, in one run on two busy cores, since OBS holds them for their sound | Start it a minute early |

The other examples worked as written. A camera behind a line of 40 ms played as rough, and was aligned with either a declared asymmetry or `reference_error_ms`. The examples of an NTP reference, RTSP and a sound card were not run this way.

## Old data

A cluster of 272142c, installed from its package, was upgraded by the changelog's steps alone. Its recording, cursor, routes, revocations and events all carried over.
Rings, cursors and interrupted recordings of c8317ca and 32c2a7a opened whole on five nodes, as did a spool of 32c2a7a.

An earlier try with 32c2a7a had saved nothing, which looked like a slow build. In fact its agent, built without optimisation, aborts in `free()`. With `free()` made a no-op for that old agent, it ran.
One earlier run from c8317ca had a file with a picture 964 ms from its place. Five further runs did not repeat that, and we do not know which build wrote it.

## A second reading

By 8c57bc14, later fixes had again packed rules and their exceptions into single clauses. A model read every page as a newcomer, and rewrote about a hundred passages. Most became a list or a table, or gained the reason that had been cut.
The glossary had lacked 15 words that many pages use, such as "holder", "spare" and "give up".

The changelog had grown back to 15,600 words. Its old lists of fixes are now [in this journal](fixes-of-each-release.md), with a few lines for each release left in their place. Deleting them again would have lost costs that no other page stated, such as the 12 minutes in which a node reads back 200 GB.

The examples of the README and of most pages were run again from the packages' files, with small rings. One was wrong: a timecode of frame 30, for cameras that another page runs at 30 fps. The lines with `sudo` or `systemctl`, OBS, RTSP and a sound card were not run this time.

Of 33 simulator seeds that the known issues gave, four no longer showed their bugs at 8c57bc14, and four more had stopped by 4467e3fc with no fix of their own. A change of code changes what a seed draws, so those rows stay, and say that no fix is known.
