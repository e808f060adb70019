# A fresh install of every node forgot the revocations

## Found by
A model that read the documented limits.

## How it showed
All nodes were installed again from the engineer's key files. Revoked keys worked, until someone ran `check` and `key revoke --again`.

## Cause
The list was only in folders on the nodes' machines. The one thing that a fresh node is always given is its key file.

## Fix
`key revoke` appends the ids to the nodes' key files in the keys' folder, and a new node's key is issued with them. Earlier releases ignore those lines.

## Test
`test_revocations_outlast_the_machines_and_check_notices_if_all_is_lost`, which failed before the fix, and `KeyFolder.NodesKeyFilesCarryTheRevocationsThoughAnAppendWasTorn`.

## What was tried
On paper: replacing the file whole. Run with `sudo`, that would give a node's key to root, and the node could not start again. Appending keeps the owner, and a torn line is ignored.

Nodes that are all installed from copies older than the revocation have the same files as if it had never been made, so nothing on them can know. `check` still catches that, from the engineer's records. So it does for a node's key that was written elsewhere with `--output`.

## Cost
A node's key file grows by 41 bytes for each revoked key.
