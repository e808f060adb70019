# A revoked password worked again once a running node lost its data folder

## Found by

A model that tested the guards.

## How it showed

After `key revoke`, the status page answered the key's password with 401. The node's data folder was then deleted while it ran, and the same password got 200, for a dismissal too.

## Cause

The page read the file `revoked` at each request, and a missing file counted as an empty list. The node's links used the list in memory. A disk that refused the file had the same effect.

## Fix

The page asks the node's own list, through `RealHost::is_revoked()`, which any thread may call. The page reads no file now.

## Test

`test_a_revoked_password_stays_refused_when_a_running_node_loses_its_data_folder`, in `tests/operations/test_keys.py`.

## What was tried

Copying the list to the page with the node's pulse, once a second, would have left the password working for up to a second after `key revoke` had succeeded.

## Cost

One uncontended lock for each revocation and each request.
