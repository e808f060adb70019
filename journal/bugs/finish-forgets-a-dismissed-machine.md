# `finish` forgot a silent machine whose alarm had been dismissed

## Found by

A model that tested the operator's tools.

## How it showed

A capture machine was cut off, and an admin dismissed its problem. After the nodes had been restarted in turn, `finish` exited with 0 while that machine held 2,418 frames that were on no node.

## Cause

A restarted node learns of silent machines from its peers' logbooks, which listed only those that were still problems.

## Fix

A logbook keeps a silent process for a day after it was last heard, dismissed or not. The page still hides it.

## Test

`Finish.WhatWasDismissedIsStillAwaitedOnceOnlyALogbookTellsOfIt`.

## What was tried

Logbooks are in memory, so a power loss at every node still forgets a silent machine. `finish` then waits for it only if the show file names it.

## Cost

None.
