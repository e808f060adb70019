# The multiview stuck on a step back to where it had just been

## Found by
A model that tested the multiview in a browser.

## How it showed
Paused, a step back, forward and back left every tile on the later picture, "Catching up".

## Cause
The decoder seeks each picture only once, lest it loop on one that the codec withholds. It did not forget a search that had succeeded.

## Fix
Handing the picture over ends the search.

## Test
`test_a_step_back_to_where_it_just_was_shows_that_picture`.

## What was tried
Nothing else.

## Cost
None.
