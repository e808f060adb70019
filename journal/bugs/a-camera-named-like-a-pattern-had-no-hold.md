# A camera that was named like a pattern had no hold

A model that tested the libraries killed a recorder of the camera `who is next?`. The nodes kept nothing for it, and `finish` said safe.

A hold's cameras are patterns, so a complete output left such a name out until the camera had run, and then listed it as a pattern that could match others. It now escapes the name, in its hold and in its query.

`KeptForAnOutput.ACameraThatIsNamedLikeAPatternAndNoOther` tests it. The fix has no cost, and no format changed.
