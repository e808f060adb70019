# A large hold never reached a node on a thin link

## Found by

It was a known issue.

## How it showed

A node that was wiped behind a link of 2 Mbps was not ready after a minute, if a hold listed 10,000 cameras. It waited for the catalog.

## Cause

A hold is one record, and so one message, of several hundred kilobytes. Every other node sent it at once, so none of the copies was whole within 3 s.
A link gave up after 3 s with no whole message, and the next connection began the same message again.

## Fix

A link that carries no live frames waits for as long as bytes keep coming, up to 2 minutes. Live links still give up, since their frames would be too late anyway.
Asking one node at a time was considered, but a slightly larger hold would have failed again.

## Test

`HeldShow.AWipedNodeOnAThinLinkGetsAHoldOfTenThousandCameras` failed before.
