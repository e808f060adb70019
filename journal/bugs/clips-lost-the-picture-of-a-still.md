# Clips lost the picture of a still

## Found by
A model that tested the clients.

## How it showed
A clip that started in a still of 12 s was blank until the screen moved, if it then sent a keyframe. A clip that lay wholly within a still failed with "history has no pictures then".

## Cause
`ingest` ends a run after 8 s of silence, and said that the next one goes on from it only if decoding needed that. The ledger listed the earlier run only then, too. A clip read nothing past its end, so it could not tell a still from an encoder that had stopped.

## Fix
A run after a still always says so, and the ledger and replays then take in the lead-in. `clip` asks for each camera's first frame after its start, and reads on to that if it is past the end. If nothing is missing before it, the file has the held picture.

## Test
`tests/media/test_stills.py`.

## What was left
A still that is not over yet has no next frame, so it is still called absent. `serve` refuses a replay that ends before the camera moves.

## Cost
A clip fetches up to two more frames for each track. Within a still, it also fetches that camera's sound up to the still's end. An encoder that restarts over UDP with stamps and packet counters that both run on passes for a still.
