# A refused route cancelled the show file's cut

## Found by
A model that tested the clients.

## How it showed
A reload pointed a destination at a camera that had yet to start. After a mistyped `route` was refused, that cut was never made, until a restart made it unasked.

## Cause
A refusal went back to the camera on air, and not to the one that was awaited.

## Fix
A destination remembers that it awaits the show file's camera, until that or another route is on air. Either kind of refusal goes back to it.

## Test
The end of `test_a_new_first_camera_overrules_a_route_on_a_reload_and_on_a_restart` in `tests/media/test_router.py`.

## Cost
None.
