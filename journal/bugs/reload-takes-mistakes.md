# A reload took mistakes that the command then refused

## Found by

A model that tested the operator's tools.

## How it showed

`framealign show` passed a feed with `delay_ms = 40`, a misspelt camera in `importance`, SRT beyond loopback with no passphrase, `to = "rtp://..."`, and a passphrase for UDP or a pipe. The reload stopped each running process, and its successor failed again and again: 6 of 6 went off air.

## Cause

The planner runs only each command's option parser. These rules were checked later, once the command ran.

## Fix

`ingest`, `serve` and `router` judge in their parser's callback all that their words alone decide, with the same functions that they run later. `Endpoint::outline()` does it for an address, with no name server and no passphrase file.

## Test

`test_a_mistake_is_named_with_its_line_and_no_secret`, with eight more mistakes.

## What was tried

The new check refused an example in the project's own tests: one block made two feeds, and ranked a camera that only one of them has. The other feed could never have started. The planner now leaves such an entry out for that feed, if the show has the camera.

Falling back to the old process when the new one fails would also cover a busy port or a missing passphrase file. It was not built: each retry would stop the old feed again.

## Cost

None.
