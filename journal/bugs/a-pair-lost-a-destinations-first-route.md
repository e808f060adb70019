# A pair lost a destination's first route

## Found by
`page.test_router_pair`, which failed once on a busy machine.

## How it showed
The first `route` of a destination was sometimes refused: "crane gave no live picture in 3 s". Status also had a false error, that both routers ask for `.audio`.
Load was not needed. On reserved cores of a shared machine, 4 of 32 first routes were refused, all at the second router. None of 32 was after the fix.

## Cause
A router that finds no shared route tells the pair its own, with `point_at(splicer.wanted())`. That passed the splicer a reference to its own string, which `std::exchange` emptied before it read it.
So the router wanted a camera with no name, and pulled that camera's sound. It told the pair that name too. Such a record counts as no route, so both routers wrote a new one whenever they looked.
One of those could overtake an operator's route. The router that had taken the order then found no shared route, and emptied its wish again.

No test saw it, since the camera on air stays, and a route that both routers hear ends the exchange.

## Fix
The splicer compares before it assigns.

## Test
`Splicer.PointedAtWhatItWantsItNeedsNoOtherCamera`, and `test_a_destination_that_was_never_routed_asks_for_no_unknown_camera` in `page.test_router_pair`.

## Cost
One line.
