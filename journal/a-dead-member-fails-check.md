# A dead member fails `check`, and that is meant

The known issues listed that an added node which is switched off for good, without `drain`, fails `check` until it is replaced and drained. We took the row out without changing the code.

No promise is broken. Nobody can tell such a node from one that is coming back, and it may hold the last copy of frames that a wiped node has lost. So `check` is right to say that a member is down.
Starting an empty node under its name is how an operator says that its disk is gone, and the catch-up then proves that every frame has two copies again. A command that only struck the name off would skip that proof, which is
[a bug that `drain` had](bugs/draining-a-wiped-node-hid-only-copies.md). The manual now has the step.
