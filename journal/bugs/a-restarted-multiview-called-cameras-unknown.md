# A restarted multiview said "No such camera"

## Found by
A model that tested the multiview in a browser. The cause was read.

## Cause
Its first list of cameras was made before the nodes had listed the stored ones, and a page that asked for any other was told that it did not exist.

## Fix
Nothing is called unknown until that listing has come.

## Test
`ViewerTest.NoCameraIsCalledUnknownBeforeTheNodesHaveListedTheirs`.

## Cost
A mistyped name is told so up to a second later.

## A second cause
In 10 of 60 restarts, a running camera with B-frames was called `no_signal` for a group or two. Its lead-in ends before a bundle that straddles the start, and that bundle comes only with its P-frame. A reel now allows for the stream's reordering until its first live picture, and counts the B-frames that follow a later picture. `ViewerTest.ALeadInThatEndsBeforeABundleIsNoAbsence` has both.

Then 100 restarts beside four dead cameras gave only true reasons. "Not in sync" was reported once for a dead camera, and was not seen. By reading, it is said for a moment if that encoder's last frames had guessed times whose bounds reach the restart, which is true of them.
