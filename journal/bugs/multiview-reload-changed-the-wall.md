# A reload changed the multiview's wall

## Found by
A model that tested the multiview in a browser.

## How it showed
A camera that had been replaced came back. With two windows, the other one's layout won in 4 of 8 reloads. Emptying two tiles hid two other cameras.

## Cause
The cameras that had had a tile were not saved. Every window saved under one key each second. The grid was chosen by the number of cameras, and not by the last place in use.

## Fix
Those cameras are saved. A window keeps its own layout, and shares it with new windows only when it changes. The grid reaches the last camera.

## Test
`test_a_window_keeps_its_own_layout_with_what_was_taken_off_it`.

## What was tried
Nothing else.

## Cost
None.
