# The export of a wide job ran out of file descriptors

**Found by.** An independent model tester, stress: `stress/export_exceeds_descriptor_limit`.

**How it showed.** With 60 nodes and a limit of 128, `export` hung and then failed with EMFILE.

**Cause.** Each of its readers kept a connection to every holder, as did the readers of backups.

**Fix.** A reader keeps its 8 most recently used connections.

**Cost and limits.** A reader may repeat a handshake.

**Tests.** `tests/storage/test_reader_connections.py`.
