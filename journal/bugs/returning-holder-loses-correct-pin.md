# A returning holder's correct pin is lost (open)

- **Found by:** reading the code. It has not been reproduced.
- **Symptom:** After a restore, the pin is lost if the last steps of both histories have the same generation, or different skipped
  steps.
- **Fix:** No fix has been tried.
- **Test:** None.
