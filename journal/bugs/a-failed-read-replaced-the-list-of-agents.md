# One failed read replaced the list of earlier agents

## Found by
A model that tested what a review of the design suspected.

## How it showed
After one EIO on `.sources`, `finish` waited for a crashed agent for good.

## Cause
The file was read once, and an error was taken for damage, so it was written over.

## Fix
It is read again twice a second, and left alone until then. Only a file that cannot be read for a minute counts as damaged, since one that was never replaced would keep every later agent from being closed too.

## Test
`Sources.AListOfEarlierAgentsThatCannotBeReadIsKeptAndReadAgain`.

## Cost
`finish` and complete outputs wait for the machine while the file cannot be read.
