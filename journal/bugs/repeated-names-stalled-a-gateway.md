# A Watch of repeated names stalled a gateway

## Found by
A model that read the gateway, and another that showed it.

## How it showed
One client sent a million names, nearly all repeats. No other client got a group for 2.7 s.

## Cause
The limit counted distinct cameras, and each name costs a search of those that wait to be added.

## Fix
A list in a Watch or a ChangeCameras has at most 16,384 names, which is checked first.

## Test
`GatewayTest.AClientThatAsksAmissIsToldSoAndHarmsNoOther`.

## What was tried
A quicker search was dropped on paper, since the gateway also checks and files each name.

## Cost
A longer list is refused, though it could hold only repeats or cameras that the client does not have.
