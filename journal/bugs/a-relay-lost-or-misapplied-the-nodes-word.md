# A relay lost or misapplied the nodes' word on which frames came in time

## Found by
Drawn shows: a false `slow_output` with seed 111100494 at a site, and `missed` for a stopped program's frames with 110200294, 110500039, 111000338 and 97102455 at a gateway.

## Causes
Printing each notice beside each gap showed three.

| Cause | Fix |
| --- | --- |
| Nodes judge by the last credit that they have. The relay took a laxer credit to be out of force a second after it was sent. When all readers had been paused, it had sent no other, so word for a delay of 1.25 s went to a reader at 300 ms. | Each link knows the credits that its store may have judged by, from their numbers. The timer is deleted. |
| Word on frames that the relay lacked went out ahead of the next frame only if it was of more than a bundle. A hole of 17 frames was named 4 ms before its word came. | The word goes ahead of any frame that follows a hole. The size rule is deleted. |
| A relay forgot a frame's age with the frame, 1.5 s after it came. A program that is away for 100 ms at the default delay has missed such frames. | It keeps up to 1,024 stretches of ages for each camera, in steps of 25 ms, and tells a reader that resumes. |

## What was tried
Telling a reader as it subscribed changed nothing in two of the shows: the relay forgot those frames in the 15 ms before the reader's first credit. It is told with that credit.

Holding a resumed reader back until the nodes had answered was turned down. It would cost a GOP whenever a keyframe fell due in that round trip, for the sake of a label.

## Test
The scenarios `outputs-of-two-delays-wake-at-a-site`, `gateway-hears-of-a-short-hole-in-time` and `client-resumes-beside-another-at-a-gateway`.

## Cost
At most 32 KB for each camera at a relay.
