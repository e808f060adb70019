# Revoking a node

**Problem.** `key revoke` exited with 0 for a node's key, and the node went on getting cameras, acknowledging them and
conducting. Revocation was checked only by the side that accepts, and a node is mostly the side that is dialed. TLS with a
pre-shared key tells the dialer only that its peer can derive the secret, which every node can. Clock replies and answers to
calls for votes are sealed under the asker's key, so they did not name their writer either.

Two more faults had the same root, that a dialer demanded nothing: a node alone chose whether links were encrypted, and the
only copy of the list was in the data folder, which engineers clear between shows.

## How a dialer learns the key

| Option, weighed on paper | Verdict |
| --- | --- |
| A key id in Welcome | Frames and Hello are queued before Welcome, so they would already have left. Every kind of link would need the check. |
| The view lists revoked nodes | A cluster with no majority must be able to revoke, and the revoked node may be the one that writes the view. |
| The revoked node stops itself | It does stop answering datagrams, but a cleared or stolen machine never hears. No test relies on it. |
| A TLS extension, and a note in each datagram | Chosen. It is one check below all links, made before a byte is sent. A client that does not send the extension sees nothing new. |

A node that does not answer the extension is refused, or running the previous release would undo a revocation.

## Before it votes

The list travels on links, and an election needs none: an empty seat and a revoked one could elect each other beside a third
that knew better. A digest of the list in each datagram would have needed the driver to open links of its own. Instead every
reply carries up to eight revoked nodes, in turn, at 16 bytes each. A new seat spends a lease calling the others before it may
vote, so it has heard them. Agents get the same from the clock replies that they need before they can stamp a frame.

The rest of the list is a link's first message, so it always precedes the view.

We left this in the driver rather than move it above `Host` for the simulator. What it decides is which handshakes and seals
count, and the simulator has neither. Its tests use real sockets and real processes.

## Where the list lives

Beside the key, since a revocation matters for exactly as long as the keys do. Writing into the key file was passed over: it
is often read-only, and a crash there would lose the key. The list is a folder of empty files, so that nodes, an agent and
outputs on one machine can add to it without a lock. The file in the data folder stays, and each restores the other.

## Refusing a node without encryption

Refusing its links was not enough. It could still win an election by datagram, and then nobody could fetch its view, so one
wrong setting would have stopped the show. The datagram's note therefore says whether the node encrypts.

## What stays open

A node's key file holds the cluster's secret, so a thief can make a key with any name. A list of issued keys on each node
looks like a cure and is none: ids are public, and the thief can derive the secret of any listed one. It would also have
cost issuing offline. Certificates would close it, but not for key files that exist. The cure is a new secret, so `key rotate`
makes that one command.
