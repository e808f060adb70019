# A replay took new members' word that there was nothing

## Found by

A model that read the code, and then one that tested saving.

## How it showed

Three nodes were added to three. While they filled, a replay left out a camera's earlier takes.

## Cause

All three of that camera's usual stores were new. They had answered, which was taken for enough, though each said that it was catching up.

## Fix

Between runs, an output asks every member if any store that answers is catching up.

## Test

`ChangedMembers.AReplayAsksTheOldHoldersWhileNewOnesCatchUp`.

## What was tried

Eight attempts in virtual time passed without the fix. Repair copies the newest frames first, so the take must lie behind much other history. And the new nodes' links must be slow, but not very: at 2 Mbps the replay found the old holders by itself.

## Cost

More subscriptions while a node catches up.
