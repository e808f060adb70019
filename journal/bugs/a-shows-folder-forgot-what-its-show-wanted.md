# A show's folder forgot what its show wanted

## Found by
A model that tested the operator's tools.

## How it showed
`record` by hand in a show's folder ended its hold at Ctrl-C. A recording that was turned on again while no node answered went on only from its gateway's restart. `finish` said safe in both.

## Cause
Only the running process knew that the show wanted more, and since when.

## Fix
`record.state` has both.

## Test
`test_a_take_that_is_caught_up_by_hand_is_still_owed_the_rest`, and `test_a_take_that_is_turned_on_while_no_node_answers_keeps_that_start_through_a_restart`.

## Cost
Two appended fields. A show's recording whose gateway never returns needs `finish --without`, even after a run by hand.
