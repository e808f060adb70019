# Sound that a key lacked was only a warning

## Found by
A model that ran a show day.

## How it showed
The files had no sound, `record` exited with 0, and `finish` said safe.

## Cause
Nodes hid that sound from the key, and `finish` passed over sound.

## Fix
A node tells a key that may watch a camera that it has sound which the key may not. `record` then fails as for any forbidden camera, and `finish` counts a loss.

## Test
`Finish.SoundThatARecordingsKeyLacksIsALoss`, and `test_sound_that_the_key_lacks_fails_the_command_unless_it_is_unwanted`.

## Cost
Such a key learns the names of its own cameras' tracks. `record` also fails if the nodes have such sound only from before its start.
