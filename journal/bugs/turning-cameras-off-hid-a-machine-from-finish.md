# Turning the cameras off hid a machine from `finish`

**Found by** a model that tested the operator's tools.

**How it showed.** A capture machine was cut off from its start, so its whole show was in its spool. The operator ended the show as the manual says, with `off = true` and a reload. `finish` said safe.

**Cause.** Only the show file can tell of a machine that no node has heard. Both the file's roll and `finish --show` left out cameras that were off.

**Fix.** The roll and `finish --show` have the machine of every camera in the file, whether it is off or not. The status does not warn of a machine whose cameras are off while others are on, so `off` still retires one. A file whose cameras are all off is a show that has ended, and expects the cameras too.

**Test.** `Roll.KeepsTheMachinesOfAShowThatHasEnded`, `Roll.KeepsAMachineWhoseCamerasAloneAreOff` and `ShowFile.AMachineWhoseCamerasAreOffIsNoProblemButFinishAwaitsIt`. On real processes, `finish` awaited such a machine with and without `--show`, and not when it had reached the nodes.

**Tried.** The first fix covered only a file whose cameras were all off, so turning off just the cut-off machine's cameras still hid it.

**Cost.** A machine that was retired before the show takes `finish --without`, unless its cameras' blocks are deleted.

**Still open.** That is so on every later day (`retired_machine_is_awaited_on_every_later_day`). It was so before for a show that ends with all cameras off, and is now so however it ends. A false "safe" is worse, so the fix stays. Remembering a goodbye or a `--without` was considered and left: the machine may be put back on a later day and boot cut off, and once that show has ended its file and the catalog are the same as for one that stayed retired.
