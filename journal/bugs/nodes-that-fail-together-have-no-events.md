# Nodes that cost the majority together have no events of their own

## Found by
A model that tested the status page.

## Cause
A page that loses several nodes at once may itself be cut off, so it records only that the majority has gone, and who still answers.

## What was tried
Recording each node as unconfirmed, as is done for one, made a page that was cut off list healthy nodes as down. `AnObserverThatIsCutOffDoesNotRecordEverythingAsDead` forbids that, so it was undone. A node's report could settle it afterwards if it gave its uptime.

A page whose node has died cannot probe its links to the others, since a browser fails a certificate that it has not been shown just as it does a dead host. They now open in a new tab, so that a dead one leaves the list there.

## Test
`BlameTest.DISABLED_NodesThatCostTheMajorityTogetherHaveAnEventEach`. It is still open.
