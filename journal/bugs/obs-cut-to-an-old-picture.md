# A cut in OBS began with an old picture

## Found by
A model that tested the connectors.

## How it showed
8 of 16 cuts to a 30 fps camera began with the picture at which it last left the air. A camera that died while it was hidden kept that picture for good.

## Cause
Each picture was given once, and OBS drops one that it does not draw in that tick.

## Fix
The current picture is given at every tick.

## Test
`test_a_camera_that_died_while_it_was_hidden_comes_back_with_its_reason` in `tests/switcher/test_cuts.py`.

## Cost
OBS copies each source's picture at its own rate, and no longer at the camera's.
