# A complete output gave frames without their references

Models that tested the libraries and the core found three ways, each without `decode_order`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `assumed` frames, a camera joined groups in the middle of a GOP | They counted as given, but reached `to_decode` only with `decode_order` | They are always in `to_decode` |
| A camera that was dropped just after a resume never gave the reference of its last B-frames | The output knew that it was inside a bundle only while it had that bundle in hand | The drop waits for the bundle, within the patience |
| Nor did `last()` just after a resume | The same | `last()` waits up to 1 s for the bundle |

`tests/ledger/references_test.cpp` tests them. That wait is the only cost, and no format changed.
