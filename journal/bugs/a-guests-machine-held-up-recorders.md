# A guest's machine held up other keys' recorders

A model that tested narrow keys gave a guest's encoder anchors that were 10 minutes old. A complete output of other cameras, one of them idle, got no frame for 15 s, and `record` of a pattern ended with 2.

Any machine might begin an idle camera, so the reader waited for every machine's watermark. It now leaves out a machine whose key allows none of the query's cameras. The node writes that key into the manifest, so an agent cannot overstate it.

`Waiting.AMachineWhoseKeyHasNoneOfItsCamerasNeverHoldsItUp` tests it. The fix costs nothing beyond the manifest's appended field.
