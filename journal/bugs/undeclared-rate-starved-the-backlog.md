# A camera that sent far more frames than it declared never saved its backlog

## Found by

A model that tested saving, by reading.

## How it showed

In virtual time, a camera of 40 Mbps that declared one frame a second and sent 50 was cut off for 10 s. Its backlog did not drain while it ran.

## Cause

The backlog's budget is a multiple of the cameras' rate, which came from frame sizes and declared rates. Live frames alone spent more than that.

## Fix

The budget also measures the bytes that have come in over the last 10 s or so, and goes by that where it is over a quarter more.

## Test

`SpoolTest.ACameraThatSendsFarMoreThanItDeclaredStillSavesItsBacklog`.

## What was tried

Taking the rate from capture times was weighed. Guessed times pile up on one moment, and would have swollen the sockets' queues too.

## Cost

None.
