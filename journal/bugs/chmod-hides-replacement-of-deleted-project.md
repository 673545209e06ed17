# A `chmod` hides a replaced tokenizer once the old project is deleted (open)

**Found by.** Code review. A model developer reproduced it.

**Symptom.** Another project is renamed to the path of a first-release job. Its corpus directory gets another mode, the project gains an entry,
and the old project is deleted. The job then takes the other project's tokenizer for its export.

**Cause.** The `chmod` and the new entry set the same change times as [a rename of the corpus directory alone](switched-corpus-drops-tokenizer.md).
`models/unrecorded_tokenizer.py` [tells the two apart](chmod-hides-replaced-tokenizer.md) only by finding the old project.

**Fix.** No further one was attempted. The job stored neither the tokenizer's hash nor an inode.

**Test.** `test_a_chmod_hides_no_replaced_tokenizer_if_the_old_project_is_deleted` in `tests/known_issues/test_models.py`, expected to fail.
