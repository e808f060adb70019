# The status page offered a dead node, and blamed its node for a revoked key

## Found by
A model that tested the status page in a browser.

## How it showed
When its node died, it linked to one that it had just shown as down. After its key was revoked it kept the old figures, and said that the node did not answer.

## Cause
It listed every node. A 401 makes the browser hold the request for a prompt, which the page saw as a timeout.

## Fix
It leaves out nodes that were down. The page's own requests are refused with 403, at which it clears and says why.

## Test
`test_it_clears_for_a_revoked_key_and_offers_no_dead_node`.

## What was tried
Nothing else.

## Cost
None.
