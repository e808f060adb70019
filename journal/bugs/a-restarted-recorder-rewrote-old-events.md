# A recorder's restart added outputs to old events, and brought back a dismissed warning

## Found by
A model that tested the status page.

## Cause
An ended output's last report stays listed, and is labelled "iso #2" once a successor has its name. Its old freezes were then charged again under that label. And status dated a recording's last hole no earlier than its process's start, so every restart came after the dismissal.

## Fix
A freeze keeps the label under which it was first heard. Status believes the recorder's own word on when its holes last grew.

## Test
`Lacks.ARestartBringsBackNoDismissedHoleAndAddsNoOutputToAnEvent`.

## Cost
None.
