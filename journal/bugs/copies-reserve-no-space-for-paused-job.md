# Copies reserve no space for another, paused job (open)

- **Found by:** reading the code. It has not been reproduced.
- **Symptom:** On nearly full disks, one job's copies can take the space that a paused job needs when it resumes.
- **Fix:** No fix has been tried.
- **Test:** None.
