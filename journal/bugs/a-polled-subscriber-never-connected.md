# An output that was only polled never connected

## Found by

A model that tested the libraries and the gateway.

## How it showed

A complete output that called `next(0)` every 250 ms got nothing in 30 s from a healthy cluster.

## Cause

Such a call makes one turn of the loop, and connecting takes about a dozen. The limit of 2 s counted the time in which the program slept.

## Fix

While a link is being dialed, a call with no group stays for up to a twentieth of the time that the program was away, and at most 100 ms.

## Test

`test_a_recorder_that_is_only_polled_now_and_then_gets_groups`.

## What was tried

Links also left their program's sleep out of the 2 s. An output that began in a cut then gave false `slow_output` gaps on 200 of 200 seeds, probably because it kept a dead dial for longer, so that was undone.

## Cost

While a node is being dialed, `next(0)` can take that long. By reading, one that is polled only every second on a far path can still fail to connect.
