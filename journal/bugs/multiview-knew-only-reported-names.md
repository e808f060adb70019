# The multiview denied a camera that only the history had, and could not play a name that is not UTF-8

## Found by
A model that tested the multiview in a browser.

## How it showed
After a camera had stopped and every process had restarted, its replay said "No such camera". A camera with a Latin-1 name never played, and a long one blanked the wall.

## Cause
Its names came from the status reports, which forget, and in which bad bytes are replaced. The page asked for the replaced name, which could be too long to be a name, so the whole plan was refused.

## Fix
It also asks the stores, as `record` does for a pattern, and maps a shown name back to the true one. Keys are judged by the true name.

## Test
`ViewerTest.ACameraThatOnlyTheStoresKnowIsOfferedAndPulledByItsTrueName`.

## What was tried
Refusing such names at the agent would have stopped cameras that work today.

## Cost
Two names that differ only in bytes that are not UTF-8 are shown alike, and only the first can be chosen.
