"""`--new-epoch` is refused for a directory whose job has started without it."""

import pytest
from msgspec.structs import replace

from soapstone.cli.origin import OriginOptions
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.errors import InputError
from soapstone.spec.job import InitialState
from tests.support.resumes import Corpus

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")


@pytest.mark.parametrize(
    ("old_sources", "new_sources"),
    [
        ({"": "a"}, {"": "a"}),
        ({"": "a"}, {"": "ab"}),
        ({"x": "a", "y": "b"}, {"x": "a", "y": "b"}),
        ({"x": "a", "y": "b"}, {"x": "a", "z": "c"}),
    ],
)
def test_only_a_job_that_started_a_new_epoch_resumes_with_the_option(
    tmp_path, old_sources, new_sources
):
    corpus = Corpus(tmp_path)
    directory = OutputDirectory(tmp_path / "run")
    origin = corpus.resolve_job(old_sources), 5
    options = OriginOptions("job-0123456789ab", None, None, None, starts_new_epoch=True)
    options.record_origin(directory)

    def check_resume(starts_new_epoch):
        job = corpus.resolve_job(
            new_sources,
            origin=origin,
            starts_new_epoch=starts_new_epoch,
            continues_epoch=not starts_new_epoch,
        )
        state = InitialState((), (), (), digest="0" * 32)
        options.check_same_origin(directory, replace(job, initial_state=state))

    check_resume(starts_new_epoch=True)
    with pytest.raises(InputError, match="started without --new-epoch"):
        check_resume(starts_new_epoch=False)
