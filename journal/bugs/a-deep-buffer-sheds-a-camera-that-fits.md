# A deep buffer sheds a camera that fits

This bug is rarer, and still open.

## Found by

A model that tested outputs on small links.

## How it showed

Four cameras of 2 Mbps, on a link that shrinks to 5. Two fit, but the second is shed too, and freezes for 3 s. Of 40 seeds, 38 withheld timely frames and 29 froze.

## Cause

The path's buffer hides the shortage for a second. The output then set a fifth of the link aside to drain the backlog, though no frame would have been late. Much of that backlog was its own doing:

- It asked for padding, and doubled its pace, while every link already waited in one queue.
- Each store kept at least 128 KB in its socket, which on such a link is 200 ms of frames that can no longer be shed.
- One link's burst held up every packet of another, which then passed for silent, so its frames were fetched again.
- The sudden queue passed for an outage, so links moved to new connections and sent bytes again.

The simulator made the last far worse than it is. Its handshakes skipped the queue, so each new connection believed in a short path and soon moved again. With that mended, another mistake showed: a link that is opened behind the output's own queue takes it for distance, and its warming up put off all shedding.

## Fix

A camera that fits is shed for a backlog only if that is longer than the kept frames have in hand, or if other outputs share the node's full wire. Links that all lag get no padding, and no bold pace unless they lose packets. The least window does not apply to a link that is 100 ms behind. Silence must outlast the queue that the other links see. A spare is dropped if its handshake was slow and the old connection has moved meanwhile. The nearest link decides whether the output is far away.

The output now ends a shortage with a lower and truer idea of its link, so cameras returned later. It therefore raises its pace more boldly while there is no sign of a queue.

Of the 40 seeds, 10 still withheld frames and 1 froze. With [cameras that stay at their source](a-joining-output-moved-its-backlog.md), 2 of 30 withhold frames, for a second.

## Test

`tests/scenarios/deep-buffer-hides-a-small-link.toml` and `PairedLinks.ALinkThatWaitsBehindAnothersBurstStaysWhereItIs`. What was left failed 1 show in 50. It is now `tests/scenarios/small-link-keeps-what-fits.toml`, whose first 500 seeds pass with lanes.

## What was tried

| Each on top of the last | Seeds of 40 that fail | That freeze |
| --- | --- | --- |
| Handshakes wait in the simulator's queues | 37 | 11 |
| A slow spare is dropped | 35 | 12 |
| No padding or bold pace, and a small window | 18 | 4 |
| Silence allows for the common queue, and nothing is set aside under 900 ms | 12 | 2 |

No one of the output's changes did much alone. Never setting anything aside was as good here, but would leave encoders with little time to spare broken while a backlog drains. Reporting the path's delay by the oldest byte in flight gained nothing, nor did a lower pace for links with no kept camera.

Handshakes that also waited in a node's own queue made 200 outputs of one hot camera take their stores for far away, and ask for padding. Linux's usual queue lets a new flow go first, so the model does too. Behind a switch's full buffer, that mistake is still possible.

A small window that goes by the smoothed round trip comes too late.

## Cost

A node's death is noticed up to 400 ms later at an output whose links all wait in a queue.

`throttled-output-has-one-silent-link`, where an output starts on a twentieth of the link that it needs, fails 22 of 60 other seeds, which is a known issue. It failed about one in five before the simulator was mended, and three in ten after that alone. Either its best camera breaks as the shortage begins, or the last return over 2 s after its end. Without the bolder pace 26 fail. Discounting a camera's first keyframe in its rate gained nothing, nor did a shorter rest between trials.
