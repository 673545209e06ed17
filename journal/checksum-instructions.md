# Activation checksums in the program

## Problem

`ActivationCheck` analysed the templates itself, kept its results by the `id` of each instruction, and was called by the executor at five
points. Cheaper checks will sum inside the kernels' own loads and stores, which is a decision of lowering. A dynamic executor would have had to repeat the five calls.

## Decision

The analysis is the last pass of lowering, and its results are `Checksum` instructions. The executor runs them without knowing what they guard, and the
check only tests that all sums are zero. The terms and their order are those of before.

**Attached, not in the list.** The first design put each `Checksum` into the phase's list. Reading the executor showed that this
weakens the check: the subtraction before an in-place pass would precede that pass's wait for weights and locks, so a flip during a wait of
seconds would be missed. An inspected pass would also be scanned between its write and its checksum. So an instruction carries its
checksums as `before` and `after`. The number of instructions is unchanged, and with it the planner's costs.

**Only for the worker's own templates.** Every worker lowers all ranks, and the search lowers every finalist. Neither runs the other templates, and the rates
of the cost model include the checks already.

**Two launches for a send.** The sum that travels must be read before the subtraction, or a flip between them would be sent as valid. The
threads of one launch take different rows of each term, so one launch cannot keep that order.

## Reset

A worker that survives a lost peer must discard an unfinished batch, whose sums are not zero. `IntegrityCheck.reset` does so for the
checks that have such state. It is not called at the start of each batch: a faster node's gradients can arrive before that, and would be forgotten.
