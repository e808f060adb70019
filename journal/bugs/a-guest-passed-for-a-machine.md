# A guest passed for a machine

**Found by** a model that tested the keys' limits.

**How it showed.** A show's machine never reached the nodes. A guest, whose key covered none of its cameras, ran an agent under that name, and `finish` said safe. An output of the user's own program could be stood in for in the same way, and a guest's agent could close an idle source of an earlier release. Leaked clients of a gateway used up the holds of its recordings.

**Cause.** A show's roll had names only, and any key may use any name. A gateway's local clients share its key.

**Fix.** Each part of the roll has its cameras, and nodes stamp each report with its key's patterns. A machine or an output counts only if its key covers those cameras. A narrower key speaks for a source only with its spool's secret, or, where there is none, if it covers runs that the source has made. A gateway's clients have their own quota of holds, of which one program gets three quarters.

**Test.** `Finish.AGuests…`, `Finish.NorDoesAGuests…`, `Finish.AGuestDoesNotPassForAGateway…`, `Desk.AGatewaysClientsLeaveRoom…` and `GatewayLimits.LeakedRecorders…`.

**Cost.** Every machine sends the roll once a second, so it has at most 1,024 cameras, picked evenly from each part. A library's output with a narrow key must list its cameras in the show file. A roll from a logbook or from an earlier release has no cameras, and goes by names.
