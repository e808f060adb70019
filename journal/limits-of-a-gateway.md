# Limits of a gateway that one client could reach

## Leaked clients

Each client's output has its own links to the nodes, and those counted toward the gateway's 8,192 connections. About 2,000 leaked clients shut everyone out.

We guessed that counting only accepted links would be enough. With 3,000 leaked clients, the gateway then ran out of its 20,000 descriptors instead. A limit for each user would not
help either, since the leaking program and the switcher usually run as one user. So past 256 clients, a live client's output now starts at its first Ready. A recorder's still starts at once,
since a later start would lose frames. Clients that leak after they have taken a group still keep links to the nodes, and only a relay that shares those links would cure that.

## Names that never existed

An output keeps a dropped camera of which it has heard nothing for two minutes, since its machine may only be cut off. A client that went through 16,384 such names was hung up on.
A shorter wait for everyone would have turned a cut into a silent loss. So only past 8,192 cameras does the gateway forget the oldest of these, and each gets a gap for whatever may turn up.

## Stopping

A gateway stopped its router at once, and then waited seconds for its recordings, during which no new gateway could start. The router now stops last, and was dark for 316 ms.
