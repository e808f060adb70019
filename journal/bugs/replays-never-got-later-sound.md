# A replay near the present, and a clip whose end was still to come, never got sound that started later

## Found by
A model that tested the clients.

## How it showed
A camera started in the middle of both. They had its pictures and none of its 750 frames of sound, and exited with 0.

## Cause
A complete output trails the present by 4.5 s for a track that does not exist. To avoid that, both dropped every unheard track once they came near the present, and never asked again.

## Fix
A clip drops them only in its last 5 s, since trailing earlier does not delay its end. A replay keeps asking the nodes which cameras exist, keeps the tracks that do, and takes a dropped one back when it appears.

## Test
`test_pauses.test_a_replay_and_a_clip_get_sound_that_starts_later`.

## What was tried
Never dropping would hold every replay 4.5 s behind the present, since few cameras have all eight tracks.

## Cost
A replay with sound has one more link to each node. One that is under a second behind the present may miss the first half second of new sound.
