# Plain files in place, and an editor's project

## The problem
Editors open long fragmented MP4s slowly or not at all, and got hundreds of loose files with a CSV.

## Making a file plain
| Option | Verdict |
| --- | --- |
| Remux into a new file, and rename it | It copies 10 TB for 12 hours of 240 cameras, and drops the marks by which a recording goes on. |
| Reserve room for the full header at the start | Nobody knows the length, and 12 hours at 60 fps need tens of megabytes. |
| **Append a full header, then make the old header and the fragments one `mdat`** | Chosen. OBS does likewise. The switch is 28 bytes in the first sector. |

Ctrl-C ends a recording, yet repeating the command must go on in the same GOP of the same file. So the switch keeps the old header's size, and undoing it gives back the very same bytes.
The new header is written inside a `free` box of size 0, and is named only once it is whole. Without that, a half-written header and damage in the middle of a file look alike, and cutting off the first would destroy frames in the second.
The tables are built from the fragments by hand, since libavformat's muxer cannot describe samples that it does not write.

## The project
`export` goes by the files' own timecodes and `gaps.csv`, and not by `record.state`, which knows only each camera's current file. So it takes clips and earlier releases' recordings too.
A still is also a hole in a file's times, which is why only `hole` rows become gaps. Timecodes are local, so `notes.json` has the recorder's offset from UTC, and an export in another zone is the same.

Times are counted in flicks, of which every usual frame is a whole number. A file that starts between two of the timeline's frames is trimmed to the next. Rounding its offset would move a 120 fps camera by a frame.

A router's cuts reach the recorder through the catalog. A log beside the router would be on another machine than the files.
