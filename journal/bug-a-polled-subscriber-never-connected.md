# An output that was only polled never connected

## Found by

A model that tested the libraries and the gateway.

## How it showed

A complete output that called `next(0)` every 250 ms got nothing in 30 s from a healthy cluster.

## Cause

Such a call makes one turn of the loop, and connecting takes about a dozen. The limit of 2 s counted the time in which the program slept.

## Fix

A link that is being dialed does not count its program's sleep. While one is, a call with no group stays for up to a twentieth of the time that the program was away, and at most 100 ms.

## Test

`test_a_recorder_that_is_only_polled_now_and_then_gets_groups`.

## What was tried

Leaving out the sleep cannot be enough for slow polls, since a node ends a handshake after 5 s.

## Cost

While a node is being dialed, `next(0)` can take that long.
