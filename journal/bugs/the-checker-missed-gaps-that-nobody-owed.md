# The checker missed gaps that nobody owed

**Found by** a sweep of the simulator. Neither is fixed, and each has a test among the known issues.

**Seed 151400557.** A complete output died for good with its building, while a standby's machine was cut off. That machine saved its backlog 4 s after the death, and the checker called three of those frames `incomplete`, since they had no gap. It excuses a dead output from naming frames only under `missing`.

**Seed 151100353.** A gateway was cut off for good, so its simulated client worked out a last group from its cursor. `name_earlier_runs` in testbed/plain takes the run on air for the newest, and so leaves out a standby's later run. The checker called one of that run's frames `missing`. The product's own close was not involved.
Naming runs that are off air too made that seed pass, and eight scenarios with standbys and gateways. It was not kept, since no sweep had checked it.
