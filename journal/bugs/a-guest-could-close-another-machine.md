# A guest's agent could replace or close another machine's manifest

## Found by
A model that tested narrow keys read it in the code.

## How it showed
It was not run on real processes. An agent's key could send a manifest for any source, name any source as its predecessor, and fill the catalog.

## Cause
A node checked only the cameras that the new manifest listed.

## Fix
The key must cover that source's key, or all that it lists. A narrow key's open sources get half of the room for manifests. An idle machine whose key allows every camera is not yet protected, since a node of an earlier release describes every key so.

## Test
`NodeCatalogTest.AGuestsAgentMaySpeakOnlyForSourcesOfItsOwnCameras` and `NodeCatalogTest.AGuestsAgentsLeaveRoomForOthers`.

## Cost
A crashed agent that returns with a key for other cameras leaves its predecessor open, for `--without`.
