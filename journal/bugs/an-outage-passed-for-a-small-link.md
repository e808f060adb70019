# An outage passed for a small link

## Found by

A model that tested live outputs under network faults.

## How it showed

What four outputs sent was lost for 1 to 2.3 s at a time, on links with a thousand times the room that they needed. 5,831 frames got `shed`, some of them seconds after the link was back.

## Cause

Only one direction was out. A store that hears nothing goes on sending until its window is used up, so payloads trickled in while the output's requests went unanswered. A growing lag with few payloads is just what a small link shows. The cameras were shed during the outage, and came back only trial by trial.

## Fix

The output asks its own kernel. On a small link, the packets that come acknowledge the output's own. If none has been acknowledged for 350 ms, the link counts as out until the store answers a later request, and takes no part in a trial.

## Test

`tests/scenarios/unheard-output-sheds-nothing.toml`. Without the fix, 673 frames have a false reason and 300 timely ones are withheld.

## What was tried

The first guess was that the 12 round trips which are excused after an outage are too few on a LAN. A trace showed that the links never counted as standing still at all.

The simulator shows it only from some milliseconds away and with thin cameras, since its window on a LAN is used up at once.

## Cost

One more look at the socket for each request, while a link is 100 ms behind.
