# An idle link passed for an overfilled one

## Found by

The explorer. A model traced it.

## How it showed

A live output was open before two cameras of 150 Mbps began. It lost 5 to 12 s of their timely frames, with no fault.

## Cause

On an idle link, TCP's probe for a lost tail can come before a delayed acknowledgement, and one packet in three was resent. The output took that for an overflow, and paced the link for a minute by what its cameras had sent, which was nothing. The first keyframes then took 1.6 s.

## Fix

A link that carries under 400 kbps has not overfilled anything.

## Test

`tests/scenarios/heavy-cameras-begin-on-an-idle-link.toml`

## What was tried

The first suspect was the node's estimate of its wire. A shorter show, idle for 10 s, does not repeat it. It was seen only in the simulator.

## Cost

None.
