# Status did not name a machine whose old show file differed only in a URL's path

## Found by
A model that tested the operator's tools.

## How it showed
A camera was corrected from one channel of an encoder to another. The machine that was missed stayed on the old one, and `check` passed.

## Cause
Viewers can read a part's digest, so it left out all of a URL but its host and port.

## Fix
It takes a checksum of eight bits of the paths and queries, which any change of one character alters. Logins stay out.

## Test
`Roll.ChangesWithAUrlsPathOrQueryAndSaysLittleOfThem`.

## What was tried
A full hash would let a viewer test guesses at a stream key. A keyed one needs a secret that all agents and gateways share and viewers lack, and there is none.

## Cost
One larger change in 251 is missed, and a viewer who knows the rest of the file learns eight bits of a secret in a path. While releases are mixed, a machine with such a URL can be named for an old file.
