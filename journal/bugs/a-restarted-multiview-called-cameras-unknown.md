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
