# A controller on etcd did not start on a full disk

**Found by.** A lead of an independent model tester, operator. Reproduced with the controller's directory on a full tmpfs.

**Symptom.** A restarted controller ended with "No space left on device".

**Cause.** It wrote its address to a file, which no command needs.

**Fix.** That write's failure is logged, like those of its other files.

**Cost and limits.** The first start needs space for the controller's name.

**Test.** `tests/controller/test_full_directory.py`.
