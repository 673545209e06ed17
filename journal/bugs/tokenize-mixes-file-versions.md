# `tokenize` combined two versions of an input

**Found by** an independent model tester, clients, as an untried lead.

**Symptom.** A text of 100 MB was replaced by a rename during the command. The output had 5 MiB of the old file and the rest of
the new one, and the command succeeded. With `--skip-invalid`, a character that the versions divided made it skip the file.

**Cause.** The file is opened for each block, and only its first 4 KiB were compared.

**Fix.** The status is read again after the last block, and after a decoding error. Another size ends the command. Otherwise the
file is read again, and its hash must equal that of the blocks, so mirrors and `chmod` still work.

**Failed attempt.** Omitting the second read if the version was unchanged missed a link or a server that switched to another file
and back. A status request after each block would miss a switch between two requests.

**Cost.** One more status request for each file. A file above 1 MiB is read or downloaded twice.
A file that grows while it is read is refused.

**Test.** `tests/data/test_replaced_text.py`.
