# Protocol 2: two layouts from one list of fields

**Problem.** Releases could be mixed only by adding fields at a message's very end. A Hello's version had to match exactly, an unknown message closed the link, and a struct inside a list could not grow at all.
So `Member` could not gain a rack, and messages recorded their own history: 22 places where one might end, and flags sent as 64-bit "appended" numbers.

The same codec also writes rings, spools, cursors and logbooks, and the messages of encoders and plain clients. None of those may change, and they hold the same structs as peers' messages do.

| Option | Cost | Verdict |
| --- | --- | --- |
| Protobuf or FlatBuffers between peers | A second definition of every struct that is also stored, and code to convert between them | No |
| A tag on each field | At least 18 more bytes on a frame's 96-byte header, and a loop where there is now a copy | No |
| A length on chosen structs, with a frozen twin for each that is stored | About 20 twins, and whoever forgets to choose a struct finds out a release later | No |
| A length on every nested struct, in peers' messages only | 4 bytes a struct, which is 0.02% of a frame of 8 Mbps at 60 fps | **Chosen** |

The outermost type picks the layout, so nobody has to remember anything when adding a message. `kPeersOnly` marks where a struct's stored form ends, and a test pins the packed size of the released ones.
Ranges and positions go without a length, since receipts and notices are lists of them.

A node still encodes the view afresh, so an older one strips fields that it does not know. We chose not to carry unknown bytes along, because a node that passes on what it cannot act on hides that it is old.
A later release must rely on a new field of the view only once every member speaks its version.

**A weaker property.** The codec's test used to say that a changed byte is refused or decodes to exactly those bytes. With lengths, a name that is made shorter leaves bytes over in its struct, and those pass for a later release's fields.
That is the purpose of the change, and damage is caught by TLS and by the frames' hashes.

**A surprise.** Four more bytes in some messages made `Load.AQueuedLinkThatDeliversInFitsHasNotFailed` fail. Its show withholds frames on 4 of 40 seeds before the change, and on 3 of 40 after it. The test had passed by its seed.
