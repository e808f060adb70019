# A change of seats made a cluster with no keys refuse its rings

## Found by

Reading the code. A model that tested the operator's tools then showed it.

## How it showed

A seat was retired and its heir put in the settings, as the manual says. At the next start every node exited with "its ring holds another cluster's frames".

## Cause

Without keys, a cluster's identity is a hash of its seats.

## Fix

A node with no keys adopts its ring if most of the seats in its settings were members of that ring's cluster, by name and address.

## Test

`AdoptionTest.AClusterWithNoKeysKeepsItsRingsWhenOneSeatChanges`.

## What was tried

Hashing the names alone would not help, since the heir has another, and every cluster of a, b and c would be one.

## Cost

A ring from an earlier release needs one start with its old settings first, or `--adopt-ring`.
