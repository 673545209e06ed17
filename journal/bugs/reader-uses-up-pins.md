# A reader of a shared job could use up its owner's pins and quota

- **Found by:** an independent model tester, clients, by reading (H1 of 77115ddf).
- **Symptom:** A user with whom a job was shared could take all of its 100 pins, after which the owner could not export. Her pins also
  counted against the owner's storage quota, so one export could stop all of the owner's jobs.
- **Cause:** Only the name of a pin said whose it was, and no limit or account read that.
- **Fix:** A pin records its `reader`. Readers' pins are counted apart, 16 for each and 100 in all, and are not charged to the owner.
  The name would not do as the mark, because an owner may also choose a name with `@`.
- **Cost:** A reader can keep up to 16 steps of a job outside any quota, while she renews them.
- **Test:** `test_the_pins_of_readers_take_neither_the_owners_pins_nor_the_quota`.
