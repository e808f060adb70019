# Idle connections silenced `/healthz` and the multiview

## Found by
A model that tested the guards.

## How it showed
With 200 connections open and no password, neither answered anyone for 25 s.

## Cause
Eight threads took connections in turn, and each waited up to 1 s for a request.

## Fix
Each connection has a thread. Past 128, the oldest that has not been welcomed is closed.

## Test
`SiteTest.IdleConnectionsHoldUpNoRequest`.

## What was tried
`TCP_DEFER_ACCEPT` was considered. It hides only connections that send nothing, and one byte defeats it.

## Cost
A page can hold 128 descriptors and threads in place of 8. A client whose request takes longer than 128 newer connections take to arrive is still cut off.
