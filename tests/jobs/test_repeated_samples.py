"""A resume trains no sample twice in an epoch. It is refused, or starts a requested new epoch."""

import contextlib
import random

import numpy as np
import pytest

from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError
from tests.support.resumes import FILE_NAMES, Corpus, read_targets
from tests.support.token_files import write_megatron

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")


@pytest.fixture
def corpus(tmp_path):
    return Corpus(tmp_path)


@pytest.mark.parametrize(
    ("old_sources", "new_sources"),
    [
        ({"": "ab"}, {"x": "a", "y": "b"}),
        ({"x": "ab", "y": "c"}, {"x": "a", "y": "bc"}),
        ({"x": "a", "y": "b"}, {"x": "b", "y": "a"}),
        ({"x": "a", "y": "b"}, {"x": "ab"}),
    ],
)
def test_moved_files_need_a_new_epoch(corpus, old_sources, new_sources):
    origin = corpus.resolve_job(old_sources)
    with pytest.raises(InputError, match=r"\.bin has moved from .*--new-epoch"):
        corpus.resolve_job(new_sources, origin=(origin, 5))
    job = corpus.resolve_job(new_sources, origin=(origin, 5), starts_new_epoch=True)
    assert {epoch for epoch, _ in read_targets(job, 10)} == {1}


@pytest.mark.parametrize(("token_count", "file_name"), [(2500, "b"), (1500, "b"), (2500, "e")])
def test_an_extended_or_truncated_file_needs_a_new_epoch(corpus, token_count, file_name):
    origin = corpus.resolve_job({"": "ab"}, "epochs=1")
    first_targets = read_targets(origin, 5)
    corpus.write_file("b", token_count, file_name)
    arguments = {"": f"a{file_name}"}, "epochs=1"
    with pytest.raises(InputError, match=rf"{file_name}\.bin.*--new-epoch"):
        corpus.resolve_job(*arguments, origin=(origin, 5))
    job = corpus.resolve_job(*arguments, origin=(origin, 5), starts_new_epoch=True)
    targets = read_targets(job, job.last_step)
    assert len(set(targets)) == len(targets) == (2000 + token_count - 1) // 8 * 8
    assert {epoch for epoch, _ in targets} == {1}
    assert [token for _, token in targets[:320]] != [token for _, token in first_targets]


@pytest.mark.parametrize("name", ["a", "e"])
def test_any_edit_of_a_begun_file_needs_an_option(corpus, name):
    tokens = np.ones(500_000, np.uint16)
    tokens.tofile(corpus.directory / "a.bin")
    origin = corpus.resolve_job({"": "a"}), 5
    tokens[123_456] = 2
    tokens.tofile(corpus.directory / f"{name}.bin")
    with pytest.raises(InputError, match=rf"{name}\.bin.*--new-epoch.*--continue-epoch"):
        corpus.resolve_job({"": name}, origin=origin)
    assert corpus.resolve_job({"": name}, origin=origin, starts_new_epoch=True).mixture.epoch == 1
    assert corpus.resolve_job({"": name}, origin=origin, continues_epoch=True).mixture.epoch == 0


def resolve_chain(corpus, recipes):
    """Return the last job and a step of it. A `!` in a recipe means `--continue-epoch`."""
    options = {}
    for index, recipe in enumerate(recipes):
        files = recipe.removesuffix("!")
        sources = dict(item.rpartition(":")[::2] for item in files.split())
        job = corpus.resolve_job(sources, continues_epoch=files != recipe, **options)
        options = {"origin": (job, 2 * index + 2)}
    return options["origin"]


@pytest.mark.parametrize(
    "recipes",
    [
        ["ab", "ac"],
        ["ab", "a", "a", "ac"],
        ["a", "ab", "ab", "b"],
        ["ab", "ac!", "acd"],
        ["ab", "abc", "ab", "a", "ac"],
        ["x:a", "y:b"],
        ["x:a y:b", "x:a", "x:ac"],
        ["x:a", "x:a y:b", "z:b"],
    ],
)
def test_a_lost_file_and_an_unknown_one_in_one_epoch_need_an_option(corpus, recipes):
    resolve_chain(corpus, recipes[:-1])
    with pytest.raises(InputError, match=r"has lost the begun file .*--continue-epoch"):
        resolve_chain(corpus, recipes)
    resolve_chain(corpus, [*recipes[:-1], recipes[-1] + "!", recipes[-1]])


@pytest.mark.parametrize(
    "recipes",
    [
        ["a", "ab", "abc"],
        ["abc", "ab", "a", "abc"],
        ["ab", "ae", "ace"],
        ["abc", "e"],
        ["x:ab", "x:ab y:b"],
        ["ab", "abc", "ab"],
        ["ab", "ac!", "c"],
        ["x:a y:b", "z:e", "z:e x:a"],
    ],
)
def test_added_removed_renamed_and_copied_files_need_no_option(corpus, recipes):
    corpus.write_file("b", 2000, "e")
    job, _ = resolve_chain(corpus, recipes)
    assert (job.start_step, job.mixture.epoch) == (2 * len(recipes) - 2, 0)


@pytest.mark.parametrize(
    "recipes", [["ab", "ae", "abe"], ["abc", "be"], ["ab", "abe!"], ["x:b", "x:b y:e"]]
)
def test_a_copy_of_a_begun_file_is_no_new_data(corpus, recipes):
    corpus.write_file("b", 2000, "e")
    with pytest.raises(InputError, match=r"has the content of the begun file .*--new-epoch"):
        resolve_chain(corpus, recipes)


def test_an_added_file_is_known_in_later_epochs(corpus):
    job, _ = resolve_chain(corpus, ["a", "ab"])
    assert corpus.resolve_job({"": "b"}, origin=(job, 70)).mixture.epoch == 1


def test_continue_epoch_does_not_accept_a_moved_file(corpus):
    with pytest.raises(InputError, match="has moved"):
        resolve_chain(corpus, ["x:ab y:c", "x:a y:bc!"])


def test_a_file_may_change_once_no_sample_of_it_is_in_the_epoch(corpus):
    first = corpus.resolve_job({"": "ab"})
    second = corpus.resolve_job({"": "a"}, origin=(first, 5))
    corpus.write_file("b", 2500)
    with pytest.raises(InputError, match="--new-epoch"):
        corpus.resolve_job({"": "ab"}, origin=(second, 10))
    assert corpus.resolve_job({"": "ab"}, origin=(second, 70)).mixture.epoch == 1


def test_a_source_that_lost_a_file_continues_under_a_new_name(corpus):
    origin = None
    targets = []
    stages = [{"code": "ab"}, {"code": "a"}, {}, {"programs": "a"}]
    for index, sources in enumerate(stages):
        job = corpus.resolve_job({"web": "c"} | sources, **({"origin": origin} if origin else {}))
        origin = job, 10 * (index + 1)
        targets += read_targets(*origin)
    assert len(set(targets)) == len(targets)


@pytest.mark.parametrize("seed", range(20))
def test_no_token_is_trained_twice_in_a_chain_without_a_new_epoch(corpus, seed):
    generator = random.Random(seed)
    job = corpus.resolve_job({"": "abcd"})
    step = 2
    targets = read_targets(job, step)
    for _ in range(10):  # They are too short to finish the epoch of any source.
        names = generator.choice([[""], ["x"], ["x", "y"], ["y", "z"], ["x", "y", "z"]])
        files = generator.sample(FILE_NAMES, generator.randint(len(names), 4))
        sources = {name: files[index :: len(names)] for index, name in enumerate(names)}
        if generator.random() < 0.2:
            corpus.write_file(generator.choice(FILE_NAMES), generator.randint(2000, 3000))
        starts_new_epoch = generator.random() < 0.3
        with contextlib.suppress(*() if starts_new_epoch else (InputError,)):
            job = corpus.resolve_job(sources, origin=(job, step), starts_new_epoch=starts_new_epoch)
            step += 2
            targets = ([] if starts_new_epoch else targets) + read_targets(job, step)
        assert len({token for _, token in targets}) == len(targets)


@pytest.mark.parametrize(("first_eos", "added_files"), [("", "e"), ("0", "")])
def test_an_eos_token_id_that_divides_no_kept_file_continues_the_epoch(
    corpus, first_eos, added_files
):
    write_megatron(corpus.directory / "a.bin", np.split(np.arange(1, 401), 80))
    np.array([500, 501, 0], np.uint16).tofile(corpus.directory / "e.bin")
    settings = "epochs=1", "data.packing=document"
    first_settings = [f"data.eos_token_id={first_eos}"] if first_eos else []
    origin = corpus.resolve_job({"": "a"}, *settings, *first_settings)
    new_settings = [] if first_eos else ["data.eos_token_id=0"]
    job = corpus.resolve_job({"": f"a{added_files}"}, *settings, *new_settings, origin=(origin, 3))
    targets = read_targets(origin, 3) + read_targets(job, job.last_step)
    assert len({token for _, token in targets}) == len(targets) == 320 + 2 * len(added_files)


def test_an_eos_token_id_that_divides_a_kept_file_starts_a_new_epoch(corpus):
    settings = {"": "a"}, "data.packing=document"
    origin = corpus.resolve_job(*settings, "data.eos_token_id=3")
    assert corpus.resolve_job(*settings, "data.eos_token_id=4", origin=(origin, 3)).mixture.epoch


def test_each_new_sequence_length_replaces_the_interrupted_last_epoch(corpus):
    job = corpus.resolve_job({"": "a"}, "epochs=1")
    for epoch, length in enumerate([16, 32, 64], 1):
        overrides = "epochs=1", f"data.sequence_length={length}"
        job = corpus.resolve_job({"": "a"}, *overrides, origin=(job, epoch))
        expected = [(epoch, token) for token in range(1, 1999 // length * length + 1)]
        assert sorted(read_targets(job, job.last_step)) == expected
    with pytest.raises(InputError, match="leaves nothing to train"):
        corpus.resolve_job({"": "a"}, "epochs=1", origin=(job, job.last_step))


@pytest.mark.parametrize("packing", ["document", "concatenate"])
@pytest.mark.parametrize("weight", [0, 1])
@pytest.mark.parametrize("is_removed", [False, True])
def test_merged_sources_of_two_packings_start_a_new_epoch(corpus, packing, weight, is_removed):
    settings = "data.eos_token_id=3", "data.packing=document"
    tables = (
        '{name = "x", paths = ["a.bin"]}, '
        f'{{name = "y", paths = ["b.bin"], packing = "concatenate", weight = {weight}}}'
    )
    overrides = [*settings, "steps=9", "data.paths=[]", f"data.sources=[{tables}]"]
    origin = resolve_job(corpus.job_path, overrides)
    if is_removed:
        origin = corpus.resolve_job({"x": "a"}, *settings, origin=(origin, 2))
    arguments = {"": "ab"}, "data.eos_token_id=3", f"data.packing={packing}", "epochs=1"
    job = corpus.resolve_job(*arguments, origin=(origin, 4))
    new_job = corpus.resolve_job(*arguments)
    expected = sorted((1, token) for _, token in read_targets(new_job, new_job.last_step))
    assert sorted(read_targets(job, job.last_step)) == expected


def test_a_renamed_source_with_another_eos_token_id_starts_a_new_epoch(corpus):
    origin = corpus.resolve_job({"x": "a"}, "data.packing=document", "data.eos_token_id=3"), 3
    for token_id, expected in ((3, {}), (4, {"y": 1})):
        settings = "data.packing=document", f"data.eos_token_id={token_id}"
        job = corpus.resolve_job({"y": "a"}, *settings, origin=origin)
        assert job.mixture.named_epochs == expected


def test_a_move_to_an_unused_source_with_a_new_packing_needs_a_new_epoch(corpus):
    settings = "data.eos_token_id=3", "data.packing=document"
    tables = (
        '{name = "x", paths = ["a.bin"]}, '
        '{name = "y", paths = ["b.bin"], packing = "concatenate", weight = 0}'
    )
    overrides = [*settings, "steps=9", "data.paths=[]", f"data.sources=[{tables}]"]
    origin = resolve_job(corpus.job_path, overrides), 5
    corpus.resolve_job({"y": "b"}, *settings, origin=origin)
    with pytest.raises(InputError, match=r"has moved from .*--new-epoch"):
        corpus.resolve_job({"y": "ab"}, *settings, origin=origin)
    job = corpus.resolve_job({"y": "ab"}, *settings, origin=origin, starts_new_epoch=True)
    assert {epoch for epoch, _ in read_targets(job, 10)} == {1}


def resolve_sources(corpus, *tables, **options):
    overrides = ["data.eos_token_id=3", "steps=99", "data.paths=[]"]
    overrides.append(f"data.sources=[{', '.join(tables)}]")
    return resolve_job(corpus.job_path, overrides, **options)


def test_a_file_that_leaves_a_repacked_source_needs_a_new_epoch(corpus):
    parent = resolve_sources(corpus, '{name = "x", paths = ["a.bin", "b.bin"]}')
    repacked = '{name = "x", paths = ["b.bin"], packing = "document"}'
    with pytest.raises(InputError, match="--new-epoch"):
        resolve_sources(corpus, repacked, '{name = "y", paths = ["a.bin"]}', origin=(parent, 5))


def test_an_unused_source_with_a_shared_file_may_change_its_packing(corpus):
    unused = '{name = "y", paths = ["b.bin"], weight = 0}'
    parent = resolve_sources(corpus, '{name = "x", paths = ["a.bin", "b.bin"]}', unused)
    repacked = '{name = "y", paths = ["b.bin"], packing = "document"}'
    assert resolve_sources(corpus, repacked, origin=(parent, 5)).start_step == 5


@pytest.mark.parametrize("change", ["data.packing=document", "data.sequence_length=16"])
def test_sources_that_are_split_with_a_new_layout_all_start_a_new_epoch(corpus, change):
    origin = corpus.resolve_job({"x": "ab"}), 5
    job = corpus.resolve_job({"x": "a", "y": "b"}, "data.eos_token_id=3", change, origin=origin)
    assert job.mixture.named_epochs == {"x": 1, "y": 1}


def test_a_removed_source_with_a_shared_file_continues_when_it_is_added_again(corpus):
    first = corpus.resolve_job({"x": "ab", "y": "b"})
    second = corpus.resolve_job({"z": "c"}, origin=(first, 4), continues_epoch=True)
    job = corpus.resolve_job({"x": "ab"}, origin=(second, 8))
    assert job.mixture.sources[0].order.position == 4 * first.global_batch_size // 2


def test_a_file_that_the_epoch_has_always_dropped_may_join_another_source(corpus):
    first = corpus.resolve_job({"x": "abc"})
    second = corpus.resolve_job({"x": "ab"}, origin=(first, 5))
    third = corpus.resolve_job({"x": "a"}, origin=(second, 100))
    job = corpus.resolve_job({"x": "a", "y": "c"}, origin=(third, 105))
    assert job.mixture.named_epochs == {"x": 1}


def test_a_merge_with_an_unused_source_continues_a_shared_file(corpus):
    unused = '{name = "y", paths = ["b.bin"], weight = 0}'
    parent = resolve_sources(corpus, unused, '{name = "x", paths = ["a.bin", "b.bin"]}')
    job = corpus.resolve_job({"": "ab"}, "epochs=1", origin=(parent, 5))
    targets = read_targets(parent, 5) + read_targets(job, job.last_step)
    assert len(set(targets)) == len(targets) == 3999 // 8 * 8


@pytest.mark.parametrize("names", [("", "x", "y"), ("x", "", "y"), ("x", "y", "")])
def test_a_merge_with_an_added_file_continues_the_epoch(corpus, names):
    first = corpus.resolve_job({names[0]: "a"})
    second = corpus.resolve_job({names[1]: "b"}, origin=(first, 2), continues_epoch=True)
    job = corpus.resolve_job({names[2]: "abc"}, origin=(second, 4), continues_epoch=True)
    targets = read_targets(first, 2) + read_targets(second, 4) + read_targets(job, job.last_step)
    tokens = [token for epoch, token in targets if epoch == 0]
    assert len(set(tokens)) == len(tokens) == 3 * (1999 // 8 * 8)


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize(
    "rewrite_tokens",
    [
        pytest.param(lambda tokens: [tokens.astype(np.int64)], id="converted"),
        pytest.param(lambda tokens: [tokens.reshape(2, -1)], id="reshaped"),
        pytest.param(lambda tokens: [np.append(tokens, tokens + 2000)], id="merged"),
        pytest.param(lambda tokens: np.split(tokens, [800]), id="split"),
        pytest.param(lambda tokens: [np.roll(tokens, 800)], id="rotated"),
        pytest.param(lambda tokens: [tokens.reshape(-1, 10)[::-1].ravel()], id="shuffled"),
    ],
)
def test_trained_tokens_in_other_files_need_an_option(corpus, rewrite_tokens, is_deleted):
    origin = corpus.resolve_job({"": "a"}), 5
    shards = rewrite_tokens(np.fromfile(corpus.directory / "a.bin", np.uint16))
    names = "ef"[: len(shards)]
    for name, tokens in zip(names, shards, strict=True):
        with (corpus.directory / f"{name}.bin").open("wb") as file:
            np.save(file, tokens)
    if is_deleted:
        (corpus.directory / "a.bin").unlink()
    with pytest.raises(InputError, match="--new-epoch"):
        corpus.resolve_job({"": names}, origin=origin)
    assert corpus.resolve_job({"": names}, origin=origin, starts_new_epoch=True).mixture.epoch == 1
