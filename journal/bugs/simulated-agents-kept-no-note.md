# Simulated agents kept no note, and the checker excused the result

**Found by** a model that took out the checker's excuses one by one.

**How it showed.** The plain rule accepted a false "safe" for any frame from before every disk was lost, and for an agent's last second if two disks lost it. With both excuses gone, 3 of 300 shows of `--recordings --blackouts` failed (seeds 31010137, 31010148 and 31010272), and none of 600 with `--recordings` or `--recordings --edges`.

**Cause.** The first guess was a fault in the agent's note, which exists to count such frames. But `SimStage` gave its agents no file for one, so no drawn show had ever used a note.

**Fix.** Simulated agents have a note, as real ones do. A false "safe" is now excused only if no note can count the frame either: its agent died within 200 ms of the acknowledgement, or its machine never returns. All three seeds pass that rule.

**Tests.** Two tests of `PlainRuleTest` now demand `unsafe` in cases that they used to excuse.

**Still open.** The last 200 ms, which the known issues list.

**Cost.** None to the product.
