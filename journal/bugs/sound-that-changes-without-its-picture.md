# Sound that changes its format while its picture is away goes to `unwritten`

## Found by
A model that tested the clients.

## How it showed
A camera's picture stopped, and its sound restarted in stereo after mono. No MP4 had that sound. Its bytes were kept in `unwritten`, with rows.

## Cause
Another format needs another file, which begins at the picture's next keyframe. Sound waits 30 s for that.

## What was weighed
| Option | Verdict |
| --- | --- |
| End the file, and begin one of sound alone | The writer cannot tell a dead picture from a still, whose next frames need the old file |
| Repeat the still's GOP in a new file | That GOP may be hours old, and is not known after a restart |
| Another track in the same file | Players take the first, and `export` would misname it |
| The copier chooses another reel | It must choose before anybody knows whether a keyframe will come |
| **The writer hands such sound back, and `CameraReels` gives it a reel of its own** | Chosen. Its entries move too, so each file's mark covers just what that file has. |

## Test
`ChangedSound.*`.

## Cost
That sound is written 30 s late, and each restart of the recorder gives it a new file. The copier's numbers for reels and the files' can differ, so `CameraReels` maps them. The spliced file of a clip with two sources still leaves such sound out.
