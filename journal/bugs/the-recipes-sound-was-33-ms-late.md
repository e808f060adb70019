# The manual's GStreamer recipe published sound 33 ms late

## Found by
A model that tested the connectors.

## How it showed
A click and a flash with one stamp came out 33.3 ms apart.

## Cause
`voaacenc` puts 1,600 samples before the sound, and neither takes them off its stamps nor states them.

## Fix
The recipe fixes the sample rate and gives `offset-ms`. The sink cannot find the lead-in by itself, since sound that begins with as much silence has the same stamps and caps. The manual lists it as an assumption.

## Test
`test_the_manuals_recipe_gives_sound_its_true_time` in `tests/switcher/test_source_sound.py`.

## Cost
None.
