# Goals met and missed

This is where the product stood against its goals at its last check. [Performance](../docs/performance.md) has each figure's method.

## Met

- Kestrel with uneven cameras misses no frame through a power loss at the default delay, and freezes for under 3 ms.
- 3,000 tracks of sound keep every promise through a power loss, in three runs of three.
- An hour's show from the packages, with 84 faults and 6,397 takes, recorded every frame and ended safe.
- What five earlier releases stored opens whole, and a show of the last release upgrades and rolls back on air.

## Missed

| Goal | Where it stands | What is in the way |
| --- | --- | --- |
| No known loss or wrong answer | 2 losses and 18 wrong answers are listed | Beats and gaps' reasons infer facts from timing, and each sweep finds new cases. |
| 20,000 drawn shows with no wrong answer | 58 of the last 12,480 broke some promise | The same |
| Finals day on separate machines | No run held, at 5% of its bit rate | One loop serves all of a node's links. |
| Hitless 12 ms after the encoder | 40 to 60 ms from capture | The burst of keyframes at a show's start |
| The five large shows hold in every run | 6 of 15 | Recorders pause on a shared disk, and nodes lack CPU at 81 Gbps. |
| Node CPU of 1.4 times a bare relay's, and 1.8 encrypted | 1.69 and 2.10 | |
| Recorders pause for 0.5 s at most | 0.1 s in Kestrel, but 2 to 10 s from 600 cameras up | Probably the shared disk |
| Memory, CPU and the catalog level off | They grow with the number of takes | The catalog keeps closed manifests, up to 16 MiB. |
| CI in 20 minutes | 22.7 | The tests in virtual time take 9 minutes under sanitizers. |

## Not tried

- Shards of a node by camera, placement by load, and agents with only three links.
- A comparison with Valkey, and one hop beside RIST.
- A pair of routers in drills, the simulator, `check` and the conformance suite.
- Pushing a show file, an Ansible role, proxies, a Companion module, tracks of game data, and marks that hold only their own span.
- Real cameras, hardware encoders and network cards.
