# A controller's SQLite file and its log showed signed URLs to every Unix user

- **Found by:** an independent model tester, clients (H1 of 77115ddf).
- **Symptom:** `soapstone controller` created `metadata.sqlite` with mode 644. That file and the members' logs had jobs' URLs in full.
- **Cause:** Only `train` and `local` made their directories private.
- **Fix:** The store sets its three files to mode 600 whenever it opens them, so files of earlier releases become private too. A new
  directory of a controller, and a node's new `jobs/`, have mode 700. Logs omit the user information and queries of URLs.
- **Rejected:** A umask for the process, since nodes write backups that users read. Changing the mode of an existing directory, which
  may be a mount point that others use.
- **Tests:** `test_the_metadata_files_are_private_even_if_they_were_not` and `test_a_log_has_no_credentials_or_control_characters`.
