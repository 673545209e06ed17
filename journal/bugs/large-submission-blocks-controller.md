# Submitting a long list of files blocked the controller

**Found by.** The [benchmark of the lab's load](../lab-load.md).

**Symptom.** A job of 100,000 files took 14 s to submit, and blocked the event loop about four times for 0.3 to 0.95 s. Meanwhile `status` took up to 3.7 s.

**Cause.** The request was decoded, checked, compressed and hashed on the loop, and again at each repetition after status 202. Those passes outlasted the response
timeout, so the client repeated an applied request, whose comparison hashed the list four more times. The check of the data roots woke the loop once for each file.

**Fix.** `job_bodies.py` decodes a large request in a thread, and `encoded_jobs.py` has everything else that depends on the files. Admission runs it once for all repetitions,
and passes the result to the command. The roots' process answers in batches. The controller repeats a large request itself for a while: on a busy loop, each upload of 23 MB
took so long that the finished admission had expired, and the job was never accepted.

**Test.** `tests/controller/test_large_requests.py` fails if a submission, its repetition or an update traverses the list on the loop.
