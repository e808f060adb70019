# A crashed take stalled a recorder when the rings overwrote it

## Found by

A model that tested the core.

## How it showed

With a node down, a complete output went on past a crashed take. When the rings overwrote that take, it stood still for its whole patience.

## Cause

The take's unknown end was let pass while it was only hidden by a silent member, and awaited again once it counted as overwritten too.

## Fix

An end that the output has already gone past, with every counted frame in hand, is not awaited again.

## Test

`FullRings.ARecorderDoesNotWaitAgainForACrashedTakeWhenTheyOverwriteIt`.

## What was tried

Going by where the missing stretch begins failed, since that then takes in the overwritten frames that the output has had.

## Cost

None.
