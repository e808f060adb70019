# A copy of a cursor took over its original's hold

A model that reviewed the design showed that an output that started from a copy of a paused one's cursor took its hold. The nodes kept frames for only one, and `finish` said safe while the other lacked some.

The hold's id travels in the cursor, and whoever had it was taken for a successor.

A newcomer now first asks the nodes whose hold it is. It takes that up only from a namesake, or from an author that was seen to end.
The new id is a hash of the old one and the newcomer's name. So a copy that crashes before it has stored that id finds the same hold again, while the original is still in use.

`tests/ledger/output_hold_test.cpp` tests a copy and a renamed successor.

A resumed recorder's first word comes one round trip and one tick later. One that lost power and comes back under another name leaves its old hold open, until an operator gives it up. A copy with the same name as a silent original still looks like a resume.
