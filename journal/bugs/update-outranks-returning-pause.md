# After a restore, an `update` outranks a returning `pause` or `cancel` (open)

- **Found by:** reading the code. It has not been reproduced.
- **Symptom:** A restore loses a `pause` or `cancel` while its holders are absent. If the job gets an `update` before they return,
  the lost command does not take effect.
- **Fix:** No fix has been tried.
- **Test:** None.
