"""Open bugs in the choice of a job's samples."""

import numpy as np
import pytest

from soapstone.spec.errors import InputError
from tests.jobs.test_repeated_samples import Corpus


@pytest.mark.xfail(strict=True, reason="nothing identifies reordered tokens under another name")
def test_a_resume_on_a_shuffled_and_renamed_corpus_is_refused(tmp_path):
    corpus = Corpus(tmp_path)
    origin = corpus.resolve_job({"": "a"})
    np.roll(np.fromfile(tmp_path / "a.bin", np.uint16), 800).tofile(tmp_path / "e.bin")
    (tmp_path / "a.bin").unlink()
    with pytest.raises(InputError, match="--new-epoch"):
        corpus.resolve_job({"": "e"}, origin=(origin, 5))
