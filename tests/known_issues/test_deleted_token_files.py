"""Open bugs in recognizing the tokens of a deleted file."""

import numpy as np
import pytest

from soapstone.spec.errors import InputError
from tests.jobs.test_file_prefixes import write_tokens
from tests.jobs.test_repeated_samples import Corpus


@pytest.mark.xfail(strict=True, reason="a job stores no hash of a file's first tokens")
@pytest.mark.parametrize(("old_format", "new_token_count"), [("raw", 1000), ("numpy", 2000)])
def test_a_resume_on_a_split_or_flattened_file_is_refused(tmp_path, old_format, new_token_count):
    corpus = Corpus(tmp_path)
    write_tokens(tmp_path / "a.bin", np.arange(2000, dtype=np.uint16).reshape(2, -1), old_format)
    origin = corpus.resolve_job({"": "a"}), 5
    (tmp_path / "a.bin").unlink()
    corpus.write_file("a", new_token_count, "e")
    with pytest.raises(InputError, match="--new-epoch"):
        corpus.resolve_job({"": "e"}, origin=origin)
