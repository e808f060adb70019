# OBS crashed once as it quit

## Found by
The plugin's first tests, once in about 80 runs. They ended OBS with SIGINT.

## What was tried
OBS 29 closes its window inside that signal's handler, which a backtrace had shown for two hangs. So it was quit with Ctrl+Q, 300 times, two at once on four busy cores, at a random moment after the cameras came on. It had three sources: pictures with sound, interlaced pictures and an absent camera. All 300 exited with 0, as 90 had before.

At the old rate, 390 clean exits have a chance of under 1%. The crash was never caught, so that SIGINT caused it is likely and not proved.
