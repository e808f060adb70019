# Emptied seats ignored their heirs

## Found by

A model that tested the upkeep of a cluster.

## How it showed

Three nodes were added, and the three seats were drained to get new disks. Started again empty, they elected a second conductor, though nothing was cut off. A restarted agent saved to them, a running output lacked those frames, and `finish` said safe.

## Cause

An empty node calls only the seats of its settings, and the heirs stopped calling a seat once it had left.

## Fix

Every node goes on calling those seats of its settings that have passed to another.

## What failed

Calling only those that were not members failed with 4 of 10 seeds. A node's first answer made it a member and live, so the second call, which is the first that it can believe, never came.

## Test

`BlankDisks.SeatsThatHaveAllLeftAndStartAgainEmptyJoinTheirHeirs`.

## Cost

Four more lines, and no state or duration. Each node sends five small datagrams a second to each such seat, until the settings name the heirs. Seats that are cut off from their heirs, or that the heirs' settings no longer name, still look like a new cluster.
