# A guest's agent could plant holds

## Found by
A model that read the guards.

## How it showed
An agent's reminder made a hold on every camera, whatever its key. Any output's key could release a true reminder.

## Cause
Reminders had neither the agent's cameras nor the recorder's key.

## Fix
A narrow key's reminder holds only that key's cameras, under an id of its own, so several add up. Nodes release them when the recorder's word is back. A reminder has a mark of the recorder's key, and other keys must cover its cameras to take it over.

## Test
`Desk.AnAgentRemindsOnlyOfItsOwnCamerasAndUntilTheRecorderSpeaks`.

## Cost
After all disks are lost, status lists an absent recorder's hold once for each narrow key.
