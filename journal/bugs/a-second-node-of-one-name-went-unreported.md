# Status did not report a second node under a running node's name

## Found by

A model that tested the operator's tools.

## How it showed

The second node was never ready, but status and `check` showed nothing.

## Cause

The other nodes ignore its beacons, and said so only in their logs. Status asks only the members.

## Fix

A node reports each namesake that it has ignored in the last 3 s, if it has heard the name's holder since that one appeared. Status has the error `node_name_clash`, which fails `check`.

## Test

`Members.ASecondNodeOfOneNameIsReportedWhileBothRun` and `Preshow.ASecondNodeOfOneNameFails`.

## What was tried

Nothing else. Real processes then showed [another case](a-second-node-at-a-seats-address-went-unreported.md).

## Cost

NodeReport has an appended list.
