# Keys are derived from one secret, and revocations gossip

The secret no longer leaves the engineer's machine: see [keys that cannot make keys](keys-that-cannot-make-keys.md). What follows on revocation still holds.

**Problem.** A node must know, during the TLS handshake and for each clock probe, whether a key is good and what it
allows. Nodes return with empty or old disks, and no frame may wait for a vote, so a replicated table of keys had no safe
place to live.

**Options, weighed on paper.**

| Option | Why not |
| --- | --- |
| A list of every key's secret on every node | Issuing a key means reaching every node first. A node with an old disk locks out good keys in the middle of a show. |
| Certificates under a small authority | A stolen node would not give away the authority, which is the better property. But probes go over UDP to any node, before any link exists, and need a shared secret anyway: that means a second mechanism, or a signature on each probe. |
| Secret = HMAC(cluster secret, hash of the grant) | Chosen. The client presents its grant as the TLS identity and the node derives the secret. Issuing is offline, and nodes hold no table. |

The price is that a node's key contains the cluster's secret, so revoking it does not stop a thief. A list of secrets on
each node has the same weakness. The manual says so, and so does `key revoke`. See [revoking a node](revoking-a-node.md).

**Revocation** is the only state left, and it only grows, so it needs no order and no leader. Every node already keeps a
link toward the conductor; the driver sends the whole set on any link between nodes when it opens and when the set grows.
Putting the set in the conductor's view was passed over: a cluster without a majority keeps the show going, and must still be
able to revoke. A revoked key is allowed to finish its handshake, so that its holder is told "revoked" and not a TLS alert.

**Datagrams.** One shared probe key would let any output forge time for every agent. A reply is sealed under the asker's
own key, with a byte that says which side wrote it, so a probe cannot be reflected as a reply.

**Traps.**
- A TLS 1.3 client that offers a pre-shared key still completes a handshake with a server that ignores the key and shows any
  certificate. The driver checks `SSL_session_reused` before it sends a byte.
- OpenSSL 3.0 never renews traffic keys by itself. At 80 MB/s a link passes RFC 8446's limit for AES-GCM in under two
  hours, so the driver asks for an update every 2^22 records.
- "Unencrypted, but authenticated" would best be TLS's integrity-only suites, which OpenSSL 3.0 lacks. The link drops TLS after
  the handshake instead. Read-ahead must stay off until then, or OpenSSL swallows the first plain bytes. The node announces
  the mode inside the handshake, so it cannot be downgraded from outside, and a client that wants encryption hangs up.

**Fuzzing.** Random bytes never pass a frame's checksum or match a probe's nonce, so the message fuzzers run a small show in the
simulator and hand its parts edited copies of real traffic. That makes only about 20 runs a second, each with many forgeries. Every
target ran for over 10 minutes in all, in stretches of about five. They found three overflows:
a recorder's read-ahead after a jump in time, a clock reply that claimed more time than its round trip took, and the bound of a
clock with no witness.
