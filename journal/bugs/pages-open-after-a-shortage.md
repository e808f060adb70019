# One moment without descriptors opened the pages to every local user

## Found by

A model that tested the guards.

## How it showed

A keyed node ran out of descriptors just as its status page got its first request. From then on the user `nobody`, with no password, got 200 for `/status.json` and for a dismissal. The multiview gave that user 187 frames.

## Cause

`can_tell_local_users()` made a trial socket, took `EMFILE` for a kernel without `sock_diag`, and kept that answer for the life of the process. `is_from_own_user()` then said yes to everyone. A keyless node on a kernel that really lacks `sock_diag` trusted everyone too, with only a warning.

## Fix

The guard no longer asks whether it can tell. It asks the kernel who owns the socket, and no answer is a no. The trial remains only so that a keyless node says at its start why it cannot run.

## Test

`LocalUser.NobodyIsTrustedWhileTheKernelCannotBeAsked`. On real processes, `nobody` now gets 401 after the shortage.

## What was tried

The other guards were read for the same mistake. The router and the multiview admit nobody until a node has said which keys are revoked. The status page's list of revocations and the RTMP key did fail open, and have entries of their own. An idle gateway on TCP still greets a key that was revoked while it had no link to a node, though it sends it no frame.

## Cost

On a kernel without `sock_diag`, as in some sandboxes, a node needs keys and the pages need a password.
