# Validation files trained, and training files did not

**Found by** an independent model tester, data: `data/http_validation_file_is_trained` and `data/wider_validation_glob_takes_training_files`.

**How it showed.** With an HTTP glob for training and `split=val.bin` for validation, that file trained as well, so the validation loss was
measured on trained data. With `paths = ["web/train*", "code/*"]` and `validation_paths = ["web/*"]`, only `code/` trained.

**Cause.** A URL's identity was its spelling, and the listing wrote `split%3Dval.bin`. `s3a://` and `s3://` differed likewise. Separately, "the
wider glob" compared the two whole lists, so any unrelated training pattern reversed the answer.

**Fix.** `normalize_url` gives the identity: a decoded path without dot segments, one protocol name, and no credentials or default port. The query
stays, because it may select the file. Each match carries the identities of its own pattern, and those two sets are compared.

**Cost.** None measured. Two host names of one server, and two signatures of one file, still count as two files.

**Test.** The last three of `tests/data/test_globs.py`.
