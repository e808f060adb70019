# Sound that changes its format while its picture is away goes to `unwritten`

## Found by
A model that tested the clients.

## How it showed
A camera's picture stopped, and its sound restarted in stereo after mono. No MP4 had that sound. Its bytes were kept in `unwritten`, with rows.

## Cause
Another format needs another file, which begins at the picture's next keyframe. Sound waits 30 s for that.

## What was weighed
A file of sound alone could begin then. But the writer cannot tell a dead picture from a still, whose next frames need the old file, and would then be unwritten instead. The cure is a reel of its own for such sound, and the copier, which chooses reels, does not read formats. Neither was built.

## Test
`tests/known_issues/sound_that_changes_without_its_picture_is_unwritten.py`. It is still open.
