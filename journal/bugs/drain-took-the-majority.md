# `drain` retired the seat that a majority depended on

## Found by

A model that tested the operator's tools.

## How it showed

Of five seats, two had been drained. Draining a third succeeded, and the show went dark when the clocks had coasted.

## Cause

The command asked only whether two nodes would stay to hold copies. An empty seat still counts in elections.

## Fix

It also refuses unless the seats that answer, with any node that would take this one, are a majority.

## Test

`test_a_drain_that_would_leave_no_majority_is_refused`.

## What was tried

The node itself does not check, so a seat that dies during the drain can still leave too few.

## Cost

None.
