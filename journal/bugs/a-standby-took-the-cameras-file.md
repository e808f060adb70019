# A standby took the camera's file

With two sources, `wide.mp4` had whichever the copier handed on first, and nothing said which that was. Half of all clips had the picture that was off air, and the desk downloads only that file.

The listing already knew whether each run was on air. The copier dropped that fact on the way to the files.

| Option | Verdict |
| --- | --- |
| Record what is on air in one file, and the rest in another | A source leaves the air in the middle of a GOP. The rest of that GOP can be decoded only in the file that has its keyframe, so it would be lost or written twice. |
| Leave the files, and only say which is which | Enough for a project. But a clip across an encoder's death would end at the death. |
| **A recording keeps each source whole, and a clip adds a splice** | Chosen. A clip may repeat frames, since nothing counts on it. |

A recording's reel that begins off air waits up to 3 s for one that is on air, so that this gets the first name. `on-air.tsv` has each change. A crash between a file's write and its row puts that change up to a second late.

A clip gives the frames that were on air to one more file writer. As in a live output, a later run wins from its first frame, and the bundle that straddles the change is left out. A source gets a file of its own unless the splice has all of it.

It costs about 250 lines, and a clip of a camera with two sources is up to half as large again.
