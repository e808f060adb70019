# A jump that was measured only with the next counted for nothing

## Found by
`sim --explore --blackouts`, seed 97200845: 1 of 1,500 shows. The checker called it `repeated`, since it had already retired those frames.

## How it showed
A complete output gave three frames of a restarted agent 5.2 s after later ones of other cameras, in true time. Other seeds of the same faults went back by up to 10 s.

## Cause
All nodes restarted twice, and the era between was brief. The restarted agent knew only that era, and dated the frames that it held back in it.
The next jump was measured from the era before, so it took in both, and `without_overlaps` gave the first a length of 0. A recorder lets an era reach back as far as its last released frame, less the jumps between. With that length, frames from 10 s earlier passed.

## Fix
A frame that reaches back before such a jump is refused, unless its era also includes a later jump. It is then `unsynced`, as the rest of those frames already were.

## Test
`restarted-agent-knows-only-a-brief-era`, and `TrueOrder.AnEraWhoseJumpWasMeasuredOnlyWithTheNextDoesNotReachBack`.

## Cost
Such frames join no group even where they would have been in order. Nothing tells the two cases apart.
