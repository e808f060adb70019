# A hurried output passed frames that it could have had

## Found by
`sim --explore 1 --networks --seed 120400091`: 8 saved frames were `late`, among 3,572 that had truly expired.

## Cause
At the end of full rings, a complete output may go on to the end of a hole. A fetch had come back two frames short. The listing dated that hole only by the end of its store's whole span, 2.6 s later, so the output passed the frames behind it.

## Fix
A hole ends no later than the first entry in hand behind it. While that entry is being fetched, the output does not pass a hole that is unconfirmed.

## Test
`Merging.AnOutputAtTheEndOfFullRingsDoesNotPassWhatIsHeldBehindAHole`. The seed passes too.
