# Every failover restarted a backup from its first byte

**Found by.** A model's review of the design, and shown by an independent model tester: `failover_restarts_backup`.

**Symptom.** With a new controller every 10 s, a backup of 33 s had not appeared after 93 s.

**Cause.** A node cancelled its backups when its session ended.

**Fix.** A backup to a path continues, and the node names it in its next `Join`. The new controller sends its request to that node, which waits for the running
attempt and then finds the backup complete.

**S3.** At first a backup to S3 still started again: a node that is cut off cannot know whether another has got the same request, and two uploads of one
backup could mix their files. But all attempts write the same parts. So the parts continue, and only the small files and the manifest wait until a controller has
repeated the request. Without one, the attempt ends at its timeout.

**Test.** `test_a_backup_outlasts_its_session` in `tests/node/test_backup_service.py`, `test_an_upload_is_completed_only_while_it_is_requested` in `tests/node/test_backup_followers.py`, and
`test_a_new_controller_asks_the_node_that_is_still_writing_a_backup` in `tests/simulation/test_backup_sources.py`.
