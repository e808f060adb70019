# Keys that cannot make keys

**Problem.** A node checked a key by [deriving it from the cluster's secret](keys-derived-from-one-secret.md), so whoever could check a key could make one. That was every node, router, multiview and gateway on TCP.
A test revoked a node's key, made an admin's key from the revoked file, and all three nodes answered it. Any output could also claim any priority.

Four things check keys, and each has its own limit.

| Who checks | Limit |
| --- | --- |
| A TLS handshake | It runs on a node's loop. |
| A clock probe or a vote | It is a datagram, comes before any link, and must be answered in microseconds. |
| A page | A browser can hold only a password. |
| A router | A stock SRT reader has a passphrase, and a stream id of 512 bytes. |

**Chosen: one voucher of 145 bytes.** The cluster's secret now only signs. A voucher binds a key's id, its highest priority and two public keys. The id is a hash of the grant, so a grant of 8 KB need not travel in a datagram.

| Option | Why not |
| --- | --- |
| X.509 chains, with the grant in the certificate | Datagrams and passwords would still need something short, so there would be two kinds of proof. Chains also bring dates, and clocks here may be years wrong. TLS still gets a certificate, but only its key counts. |
| Keep the pre-shared key, and derive it by X25519 | The ClientHello's binder needs the node's public key, which a client has yet to learn. |
| Sign today's grants | They cross the network in the clear, and the secret that checks a holder still derives every key. |
| Sign each datagram | A check takes over 100 µs, on the path whose delay bounds a clock. |
| A voucher in each datagram | It would more than double a probe, and time on a thin link widens the bound. |
| The priority inside the grant | It would change the grant's documented bytes, and so the ids that revocation lists and spools hold. |

**Datagrams.** Two keys greet once, and then use an HMAC under their X25519 secret, as cheap as before. A node that has restarted answers "unreadable", and the sender greets again and repeats its last datagram. So a restart costs two round trips and no probe.
Our first sketch found a node's key by the address that its answer came from. That fails for a node with two addresses, and lets anyone off the path spoil the mapping, so answers echo a random ticket instead. Anyone can send a greeting, so a socket checks at most one new voucher a millisecond.

**SRT.** The passphrase must be a secret of one reader and one router. Any secret that all routers share is in a stolen router's key, so `srt-url` can no longer work it out alone. We first planned X25519 here too, but the voucher would have taken 194 of the stream id's 512 bytes,
and `srt-url` would still have had to fetch the router's key. Since it must ask anyway, the router just tells it the passphrase, over a link on which the reader has proved its key. The stream id is unchanged.

**Old keys.** Deriving the authority from the old secret would have needed no step on the engineer's machine, but every old node key file, revoked ones too, could then still make keys. So `key upgrade` draws a new secret. It keeps each key's id and the cluster's name on the rings, which `key rotate` does not.
An old key that lies beside its secret is signed as it is loaded, since there the secret is exposed anyway.

**Cost.** CPU time of one thread, as the mean of 500 handshakes over a socket pair, in three alternate runs on a busy machine.

| | Before | After |
| --- | --- | --- |
| A handshake, at the node | 349, 358 and 339 µs | 755, 974 and 882 µs |
| At the client | 361, 371 and 369 µs | 783, 1,006 and 899 µs |
| Meeting a key by datagram, once for each process | none | 203, 274 and 240 µs |

So a node that 1,000 clients call at once spends about 0.9 s on them, and not 0.35 s. Handshakes were already rationed between frames. If that matters, remember vouchers that have been checked, or shake hands on the worker threads. Neither was tried.
