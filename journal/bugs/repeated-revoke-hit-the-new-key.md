# Repeating `key revoke`, as it advised, revoked the replacement too

## Found by
A model that tested the operator's tools.

## How it showed
A node was away, so `revoke` failed and said to run it again. The machine had been given a new key of its name by then, and went off air.

## Cause
The command revokes every key of a name, and there was no way to only spread the list.

## Fix
It and `check` advise `key revoke --again`, which revokes nothing new. While a name's last revocation is unconfirmed and it has a new key, naming it is refused, unless with `--force`.

## Test
`test_repeating_an_unfinished_revocation_spares_the_new_key`.

## What was tried
Sparing the new key and exiting with 0 was rejected: someone who did mean the new key would believe it revoked. Leaving the name out, in place of `--again`, would make an empty shell variable succeed.

## Cost
The keys' folder has `unconfirmed/` until every node has confirmed.
