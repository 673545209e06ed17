# A cloned controller could take over twice

## Found by

A run of the existing tests under load: `test_a_clone_with_the_same_name_takes_over_at_most_once` counted three terms.

## Cause

A controller takes over at once from a term with its own name, unless it has seen an active controller. It counted itself as seen only after it
had loaded the jobs. If its clone deposed it before that, it took the clone's term for its predecessor's.

## Fix

Winning a term counts.

## Cost

None.

## Test

`tests/controller/test_cloned_controller.py::test_a_clone_that_is_deposed_while_loading_stands_by`.
