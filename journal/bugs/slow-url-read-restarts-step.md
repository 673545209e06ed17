# A slow read of a URL restarted every step

- **Found by:** an independent model tester, leads: `leads/slow_read_restarts_every_step` (H4 and K74 of 77115ddf).
- **Symptom:** Ranges that arrived steadily over 9 s gave 3 stalls and 4 steps in 70 s, with a stall timeout of 6 s.
- **Cause:** A read counted as progress only when it was complete.
- **Fix:** The CPU time of fsspec's I/O thread counts too. That thread serves HTTP and S3 alike, and sleeps unless bytes arrive or a timer fires.
- **Rejected:** Counting bytes in aiohttp's hooks covers only HTTP, and they fire after the whole body. Smaller ranges multiply the requests.
- **Limit:** One `pread` of a mounted file system still counts only when it returns. The doubling of the stall timeout covers that.
- **Test:** `test_progress_rises_while_a_range_of_a_url_is_arriving`.
