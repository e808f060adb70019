# `check` passed a history that the rings did not hold

## Found by

Two models that tested the operator's tools.

## How it showed

With five nodes and one heavy camera, `check --history 2` passed, and a recorder that was away for 84 s lost 384 frames. With three nodes and small rings it passed 261 s, and frames were gone after 248 s.

## Cause

Every node was given the mean load, but a camera goes whole to two nodes. And a ring's bytes were divided by payload bytes alone.

## Fix

Status places each camera as agents do, and gives each node the failure that is worst for it. The checks of links and disks use that too. The history also allows for each frame's header and index entry,
a block of padding for each commit, and two open segments.

## Test

`Preshow.TheHistoryIsThatOfTheBusiestNode` and `TheHistoryAllowsForHeadersPaddingAndOpenSegments`.

## What was tried

Each node's measured intake is at hand, but says nothing of what it would inherit.

## Cost

For a small ring or a thin show the figure errs low, by up to a third. For 240 cameras it is 1% lower.
