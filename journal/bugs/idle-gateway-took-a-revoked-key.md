# An idle gateway welcomed a revoked key

## Found by

A model that tested the guards.

## How it showed

A gateway on TCP with no clients welcomed a key that had been revoked, and threw it out only at its first Watch.

## Cause

A process hears of revocations on its links to nodes, and an idle gateway had none.

## Fix

A gateway follows the cluster's view for as long as it runs.

## Test

`GatewayKeys.AGatewayWithNoClientHearsOfARevocation`.

## What was tried

Refusing everyone until a node has answered was rejected. Such a gateway has no frames to give, and its clients need to be told why.

## Cost

Two more control links for each gateway.
