# A lossy LAN waited for TCP's timer

Fixed from Linux 6.15. It is open on earlier kernels.

## Found by

A model that tested outputs over real packet loss.

## How it showed

An output of 150 Mbps, on a LAN with no limit that lost 5% each way, shed nine cameras of ten. About 6,500 frames got `shed` in 12 s.

## Cause

We took it for a misjudged link, but the output measured rightly: each connection carried 10 to 20 Mbps. Where a round trip takes microseconds, a repair leaves a packet or two in flight. If the resend or its acknowledgement is lost too, the socket waits 200 ms for its timer. At 5% that should happen about once in 200 packets, which fits what we saw.

## Fix

While a queue waits behind a repair on a near path, the socket asks for a timer of 5 ms (`TCP_RTO_MIN_US`), and keeps it for half a second. It is not short at all times, since it would then resend each lone packet whose acknowledgement is delayed, and those resends would count as loss.

The trace showed a second mistake. A link's totals fall when one of its connections is reset, and the unsigned difference then read as 100% loss for many seconds. It now reads as none, at stores and agents.

## Test

`Steering.TheTimerIsShortOnlyWhileAQueueWaitsForRepairsOnANearPath` covers the rule, and `LinkMeter.TotalsThatFallWithAResetConnectionAreNoLoss` the totals. The simulator does not stall like this, so only real packets show the cure. `tests/known_issues/lan_loss_on_an_older_kernel.py` is the same show with the option refused.

## What was tried

[Spare connections](a-spare-connection.md) would work on any kernel. One run each, on a busy machine:

| Attempt | Frames shed |
| --- | --- |
| None | 6,464 |
| An output that sees stalls keeps one, two or three spares, and replaces each at once | 5,685, 6,182 and 6,006 |
| Three, with the totals mended | 4,438 |
| Also moving after 4 ms of a stalled repair, and dialing without a pause | 2,606 |

They raised each link to about 50 Mbps, at the price of a new connection for each stall, and were left out.

## Cost

Two system calls for each spell of loss, and perhaps some needless resends in the half second after it.
