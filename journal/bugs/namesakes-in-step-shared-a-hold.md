# Namesakes that spoke in step shared a hold

## Found by
CI, where `test_copies_of_a_folder_get_a_hold_each` failed now and then.

## How it showed
Recorders that began together from copies of one folder kept one hold for good.

## Cause
Each numbered its words alike, and a receipt gave only the node's version. So each took the other's word for its own, and neither saw a rival.

## Fix
A hold names its author by a random number, and a receipt says whose word the node has. In a tie the lower number gives way.

## Test
`KeptForAnOutput.AHoldEachThoughNamesakesSpeakInStep`, in virtual time.

## Cost
Eight bytes in each hold and receipt. Nodes of earlier releases do not break ties.
