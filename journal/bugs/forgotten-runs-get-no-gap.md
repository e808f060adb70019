# Runs that the stores had forgotten got no gap

## Found by

A model that read the code for known faults.

## How it showed

An output that was cut off for more than 256 takes of a camera got no gap for the earliest.

## Cause

A store remembers a camera's last 256 runs, and said nothing of having forgotten others.

## Fix

It remembers the last run and time that it forgot. If they reach into a subscription, it says so, and the output gives a `lost` gap of run 0. So does an output whose own list of runs ahead is full.

## Test

`CutOffMachine.MoreRunsThanAStoreRemembersGetAGapOfRunZero`.

## What was tried

A longer list would only move the limit.

## Cost

The gap names no frame, since nobody knows those runs any more.
