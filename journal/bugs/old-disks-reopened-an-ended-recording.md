# Old disks reopened an ended recording

## Found by
Seeds 79075 and 130900036 of `sim --explore 1 --recordings --show-file`. After every node had returned with an old disk, `finish` said that a replaced recording lacked 3,606 frames that its folder had. In the second, the nodes kept the show for it for good.

## Cause
A running recorder repeats its hold on each new link, and so mends an old disk. An ended one has no process, and its gateway forgot it once the nodes had its last word.

## Fix
The gateway keeps that word as the nodes had it, in a file, for the last 256 recordings. On each new link it asks the node about them, and repeats any that the node has in an older form. The version is the same, so repeating it changes nothing else.
An old disk takes versions back too, so a recorder that went on by hand could have a lower version and newer frames. The word therefore replaces only a copy that speaks of no later time.

It costs such a gateway one idle link to each node.

## Tests
The scenarios `show-ends-a-recording-before-every-disk-goes-back` and `show-restarts-its-gateway-as-every-disk-goes-back` fail without it. Both seeds pass.

## What was turned down, by reading
| Cure | Why not |
| --- | --- |
| Agents remind nodes of ended holds, as they do of open ones | They do not know what the folder has, and a guest's agent could end any recording's protection. |
| The gateway runs the recorder again | Its folder may be archived or emptied by then, and would be made again. |

## Wrong guess
The second seed was first taken for the known hold that waits for a dead node. Its log has no dead node. Its gateway restarts, which is why the words are in a file.

## What is left
Nobody has the last word of a recording that was run by hand, or whose gateway had yet to read it. Running that recording again mends its hold.
