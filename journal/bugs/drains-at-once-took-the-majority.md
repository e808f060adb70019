# Drains at once took the majority

## Found by
A model that tested the operator's tools.

## How it showed
Three of five seats were drained together. Each command succeeded, and the show went dark.

## Cause
Only the command checked, before it gave its order, and it counted draining seats as staying.

## Fix
A seat leaves only while enough nodes stay for a majority. The command fails after 15 s of that wait.

## Test
`test_drains_at_once_leave_a_majority`.

## Cost
All three drains can fail, and a restart of one node then lets the others go.
