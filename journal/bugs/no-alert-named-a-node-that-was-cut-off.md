# `NodeDown` did not fire for a node that was cut off

## Found by
A model that tested the operator's tools.

## How it showed
A node was cut off from the cluster for 3 minutes, while Prometheus still reached it.

## Cause
The rule believed any page that called the node up, and its own page did.

## Fix
Pages that have a conductor overrule those that have none.

## Test
`tests/page/alerts_test.yml`.

## Cost
None.
