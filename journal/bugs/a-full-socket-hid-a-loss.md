# Bare UDP hid what a full socket had dropped

## Found by
A model that tested the media commands.

## How it showed
A picture that lacked a multiple of 16 packets passed as good.

## Cause
MPEG-TS's counter has four bits, and a picture's own numbers show only the loss of its start.

## Fix
The kernel says how many datagrams it has dropped before each one (`SO_RXQ_OVFL`), and any is a loss. That covers loopback. Such a loss on the network is still open.

## Test
`Transport.WhatAFullSocketDropsIsALossWhateverTheCountersSay`.

## What was tried
Nothing in the transport shows a loss on the network. Only decoding every picture might, and not always; that was not built.

## Cost
None.
