# A `chmod` hides a replaced tokenizer once the old project is deleted

**Found by.** Code review. A model developer reproduced it.

**Symptom.** Another project is renamed to the path of a first-release job. Its corpus directory gets another mode, the project gains an entry,
and the old project is deleted. The job then takes the other project's tokenizer for its export.

**Cause.** The `chmod` and the new entry set the same change times as [a rename of the corpus directory alone](switched-corpus-drops-tokenizer.md).
`models/unrecorded_tokenizer.py` [tells the two apart](chmod-hides-replaced-tokenizer.md) only by finding the old project.

**No rule can separate them.** We ran both histories: this one, and one that replaces only the corpus directory, deletes the old one, and
leaves the tokenizer untouched. They end with the same names, contents, modes and link counts, and each modification and change time is from the same
stage of the history. Birth times would not help, because all directories precede the submission. The job stored neither the tokenizer's hash nor an inode.

So a rule that omits the replaced tokenizer also omits the untouched one, which is the more common case and [was a bug](switched-corpus-drops-tokenizer.md).
Both exports keep the tokenizer, and warn that it may have changed.

**Test.** `test_a_chmod_hides_no_replaced_tokenizer_if_the_old_project_is_deleted` in `tests/known_issues/test_models.py`, expected to fail.
`test_a_replaced_and_deleted_corpus_excludes_no_tokenizer_although_it_is_ambiguous` in `tests/models/test_unrecorded_tokenizer.py` compares the two histories.

**Later.** Such a job exports no tokenizer until its owner names one (`tests/models/test_unrecorded_tokenizer.py`).
