# A lossy LAN waited for TCP's timer

This bug is rarer, and still open. With the usual timer, the show below holds in 5 of 8 runs on a busy machine, where it held in none.

## Found by

A model that tested outputs over real packet loss.

## How it showed

An output of 150 Mbps, on a LAN with no limit that lost 5% each way, shed nine cameras of ten. About 6,500 frames got `shed` in 12 s. After a first fix, one with cameras of 60, 40 and 25 Mbps still froze for 10 s.

## Cause

We took it for a misjudged link, but the output measured rightly: each connection carried 10 to 40 Mbps. Samples of the sockets showed them in a repair, at a window of one packet, for most of the time.

As a repair begins, BBR cuts its window to what is in flight or just acknowledged. Where a round trip takes microseconds, that is the one packet that revealed the loss. If the resend or its acknowledgement is lost too, only the timer helps. At 5% that happens about once in 200 packets.

## Fix

A socket filter on near links drops the first reports of a loss, until one reaches five packets past the last acknowledged byte. The repair then begins with a window of about four, and survives another loss. That needs no privilege and no new kernel.

From Linux 6.15, a socket whose queue waits behind a repair also asks for a timer of 5 ms (`TCP_RTO_MIN_US`) for half a second. It is not short at all times, since it would then resend each lone packet whose acknowledgement is delayed.

The trace showed a second mistake. A link's totals fall when one of its connections is reset, and the unsigned difference then read as 100% loss for many seconds. It now reads as none.

## Test

`Repairs.*` covers the filter, `Steering.TheTimerIsShortOnlyWhileAQueueWaitsForRepairsOnANearPath` the timer, and `LinkMeter.TotalsThatFallWithAResetConnectionAreNoLoss` the totals. The simulator does not stall like this, so only real packets show the cure: `tests/known_issues/lan_loss_on_an_older_kernel.py`.

## What was tried

One bare connection at 5% loss each way, in Mbps, from one or two runs each on a busy machine. With no loss it carried 200, since pacing single packets is dear there.

| Attempt | With the usual timer | With the short one |
| --- | --- | --- |
| None | 20 to 41 | 115 |
| CUBIC | 62 | 96 |
| Reports are dropped until 2 packets are behind the loss | 39 | |
| Until 3 or 4 | 114 to 131 | 144 to 155 |
| Until 6, 10 or 16 | 108 to 115 | 122 to 133 |

A filter cannot tell whether a repair has begun, so it also drops some reports that a repair is waiting for. The peer's next message makes up for those, and that is why a larger count gains nothing. Looking only at reports with one block let two close losses begin a narrow repair.

The short timer alone was the first fix. The kernel rounds it up to 12 ms or more, which was too little for a camera of 60 Mbps.

[Spare connections](../a-spare-connection.md), up to three and replaced at once, raised each link to about 50 Mbps at the price of a new connection for each stall. They were left out.

## Cost

A few instructions for each packet that a near link receives. A repair begins three packets later. Two system calls for each spell of loss, and perhaps some needless resends in the half second after it.
