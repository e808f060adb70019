# What held only for three nodes

Four rules were right on three nodes, and wrong on more. Each was first shown with real processes, and now has a test in virtual time.

| Symptom | Cause | Choice |
| --- | --- | --- |
| Two drains at once never ended, nor did one beside a full disk | An agent kept each live frame on two of the first three stores, draining ones too, so a draining node never stopped saving | Count only stores that the view does not list as draining. The store's own word comes sooner, but outputs go by the view, and would not yet be looking further down. |
| Status called cameras late past eight nodes | A report keeps its worst eight links, so the sound holder was missing | A link that was left out is as good as the best that is listed. Reporting every link would grow with the cluster. |
| A node that was cut off wrote a lost majority into everyone's history | It cannot tell its own cut from that loss | Logbooks list the spells in which a majority was heard, and one that covers the event refutes it. Distrusting only nodes with no seat would have left the same bug for a seat. A spell that covers only part of the event leaves all of it. |
| `check` passed links that a hot camera had filled | It divided what all nodes send evenly | Each node needs what it is measured to send, and its share of the worst failure. This overstates the need for a camera that has mirrors. |
