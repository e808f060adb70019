# A Lookup denied a saved frame

## Found by

A model that tested the guards.

## How it showed

A plain client looked up a frame of 30 MiB 16 times at once. Up to 17 of 48 answers said that it was not held.

## Cause

The answers passed the 192 MiB at which a node closes a link. The gateway never asked that node again, and after 5 s it sent its ignorance as `held` = false.

## Fix

Nodes and gateways begin a link's Lookups four at a time, and only while little is queued. A search asks again on each new connection, and its 5 s run from the last frame that came. A gateway goes on asking while two
or more nodes are unheard, since a saved frame has two.

## Test

`LookupTest`.

## What was tried

A third answer, "unknown", would be read as "not held" by every client that exists.

## Cost

A link has four Lookups under way, where it had eight or 16.
