# A guest could close an idle machine's record

## Found by
A model that read the guards.

## How it showed
Any agent could call an idle source with a wide key its predecessor. If that machine was cut off, `finish` no longer awaited it.

## Cause
A machine that returns with a narrower key must close its own record, and nothing told it from a stranger.

## Fix
A random secret lies beside the spool, and goes with each manifest. Nodes tell it only to nodes. An heir whose key does not cover an idle source's must have its secret.

## Test
`NodeCatalogTest.AGuestsAgentMaySpeakOnlyForSourcesOfItsOwnCameras`, and `test_a_machine_that_returns_with_a_narrower_key_closes_its_own_record`.

## Cost
Eight bytes in each manifest. Sources of earlier releases have no secret, and are as open as before.
