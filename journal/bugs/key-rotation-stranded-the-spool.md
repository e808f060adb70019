# After `key rotate`, the frames in an agent's spool were never saved

## Found by

A model that tested the operator's tools, and another that tested the guards.

## How it showed

The nodes were stopped first, so the agent left about 600 frames in its spool. With the new keys it took them for another cluster's, and advised running with the stolen secret. `finish` said that it was safe.

## Cause

A cluster's identity is a hash of its secret. Nodes could adopt a ring, but an agent had no way to know that they had. Another cluster's entries did not count as unsaved.

## Fix

A store's receipts name the clusters that its ring was adopted from, and say when it has read that ring. The agent sends entries of any of them, and accounts for no camera until it has heard. Entries that stay another cluster's count as unsaved. A batch also names the agent's key now, so drafts survive a change in the list of nodes.

## Test

`NewKeys.NodesThatHaveAdoptedTheirRingsAreSentTheSpool` and `OthersAreNotAndItCountsAsUnsaved`.

## What was tried

A line in the new key files was weighed, and would not cover a new `init`. A flag on the agent would have to be remembered on every machine.

## Cost

Fields are appended to Receipt and to a spool's index, whose version stays 1. `finish` waits while an agent's own spool holds another cluster's frames.
