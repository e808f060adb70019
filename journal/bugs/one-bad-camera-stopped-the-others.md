# One camera's bad options took all of a publisher's cameras off the air

## Found by

A model that tested the clients.

## How it showed

A program with a camera on air opened a second one whose 32-bit stamps counted at 10 MHz. That call succeeded, and none of the first camera's next 594 frames was saved.

## Cause

Only the agent checked a timeline's limits, and it answers a bad message by closing the link. The library reconnected and announced the same camera again, for ever. A bad anchor or doubt was announced again in the same way.

## Fix

The checks of OpenCamera, Anchor and Doubt moved beside those messages, and the library runs them before it keeps or sends one. The call fails with the reason.

## Test

`PublisherTest.WhatTheAgentWouldHangUpOverIsRefusedAlone`.

## What was tried

Nothing else. `ingest` already made the agent's check by itself, which had hidden the gap.

## Cost

None.
