"""Generated chains of resumes, compared with an oracle that records every trained token.

An accepted resume repeats no token within an epoch. With `--continue-epoch`, a refused one would.
"""

import itertools
import random
from collections import defaultdict
from typing import NamedTuple
from unittest import mock

import numpy as np
import pytest

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule
from soapstone.data.sources import split_groups
from soapstone.jobs.continuation import advance_mixture, is_continuation
from soapstone.jobs.renaming import rename_groups
from soapstone.jobs.repeated_files import FileChanges
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError
from soapstone.spec.mode import Mode
from tests.support.commands import write_job_file
from tests.support.resumes import EOS_TOKEN_ID, restore_ids

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")

FILE_NAMES = "abcd"
SOURCE_NAMES = "wxyz"
FILE_TOKEN_COUNT = 400
PACKINGS = ["concatenate", "document"]
BATCH_SIZE = 30


class Source(NamedTuple):
    files: str
    packing: str
    weight: int


class Recipe(NamedTuple):
    sources: dict[str, Source]
    sequence_length: int


def generate_source(generator, files):
    return Source(files, generator.choice(PACKINGS), generator.choice([0, 1, 1]))


def mutate_recipe(generator, recipe):
    """Return `recipe` after one to three random changes."""
    sources = dict(recipe.sources)
    sequence_length = recipe.sequence_length
    for _ in range(generator.randint(1, 3)):
        name = generator.choice(list(sources))
        target_name = generator.choice(SOURCE_NAMES.replace(name, ""))
        source = sources[name]
        target = sources.get(target_name) or generate_source(generator, "")
        file = generator.choice(source.files or FILE_NAMES)
        reduced = source._replace(files=source.files.replace(file, ""))
        repacked = source._replace(packing=PACKINGS[source.packing == PACKINGS[0]])
        sources[name], added_files = generator.choice(
            [
                (reduced, file),
                (reduced, ""),
                (source._replace(files=""), source.files),
                (source._replace(files=""), ""),
                (source, generator.choice(FILE_NAMES)),
                (source._replace(weight=1 - source.weight), ""),
                (repacked, ""),
                (repacked._replace(files=reduced.files), file),
            ]
        )
        files = "".join(dict.fromkeys(target.files + added_files))
        sources[target_name] = target._replace(files=files)
        if generator.random() < 0.03:
            sequence_length = 12 - sequence_length
    sources = {name: source for name, source in sources.items() if source.files}
    if not any(source.weight for source in sources.values()):
        return mutate_recipe(generator, recipe)
    if len(sources) == 1 and generator.random() < 0.3:
        sources = {"": sources.popitem()[1]}  # The source without a name is `data.paths`.
    elif len(sources) > 1 and "" in sources:
        sources["v"] = sources.pop("")
    return Recipe(sources, sequence_length)


def list_paths(files):
    return [f"{file}.bin" for file in files]


def resolve_recipe(job_path, recipe, min_weight=0, **options):
    tables = ", ".join(
        f"{{name = '{name}', paths = {list_paths(files)}, "
        f"packing = '{packing}', weight = {max(weight, min_weight)}}}"
        for name, (files, packing, weight) in recipe.sources.items()
    )
    overrides = ["data.paths=[]", f"data.sources=[{tables}]"]
    if source := recipe.sources.get(""):
        overrides = [f"data.paths={list_paths(source.files)}", f"data.packing={source.packing}"]
    overrides += ["data.eos_token_id=3", "steps=999"]
    overrides += [f"data.sequence_length={recipe.sequence_length}"]
    overrides += [f"training.global_batch_size={BATCH_SIZE}"]
    return resolve_job(job_path, overrides, continues_epoch=True, **options)


def get_groups(job, step):
    return split_groups(advance_mixture(job, job.get_positions(step).stop))


def list_orders(group):
    return {(item.order_name, item.order.position) for item in group.sources if item.order.position}


def read_targets(job, step_count, groups=None):
    """Return the targets by (source name, epoch, file name); with `groups`, only their epochs."""
    schedule = SampleSchedule(job)
    reader = JobReader(job, Mode.TRAINING)
    steps = schedule.get_steps(range(job.start_step + 1, job.start_step + step_count + 1))
    samples = list(itertools.chain(*steps))
    targets = defaultdict(set)
    for sample, label in zip(samples, schedule.list_labels(samples), strict=True):
        epoch = label[0]
        name = "".join(label[2:])
        if groups is None or epoch == groups[name].epoch:
            for token in restore_ids(reader.read_samples([sample])[0][2])[1:]:
                tokens = targets[name, epoch, FILE_NAMES[token // FILE_TOKEN_COUNT]]
                assert token not in tokens
                tokens.add(token)
    return targets


def list_pairs(recipe):
    return {(name, file) for name, source in recipe.sources.items() for file in source.files}


class Oracle:
    """`trained` has the tokens of each source's current epoch, by (source name, file name).

    Each source that lists a file trains it once in each of its epochs. A source that gains a file
    which another has lost inherits its trained tokens, unless the resume starts a later epoch.
    """

    def __init__(self, job_path, recipe):
        self.job_path = job_path
        self.step = 0
        self.trained = {}
        self.packings = {}
        self.train_job(resolve_recipe(job_path, recipe), recipe, {})

    def train_job(self, job, recipe, trained):
        """Add samples of each used file to `trained`, which has the keys of `read_targets`."""
        step_count = sum(source.weight for source in recipe.sources.values())
        for key, tokens in read_targets(job, step_count).items():
            assert tokens.isdisjoint(trained.setdefault(key, set()))
            trained[key] |= tokens
        self.job, self.recipe, self.step = job, recipe, self.step + step_count
        self.packings |= {name: source.packing for name, source in recipe.sources.items()}
        self.groups = get_groups(job, self.step)
        self.trained = {pair: set() for pair in list_pairs(recipe)}
        for (name, epoch, file), tokens in trained.items():
            if epoch == self.groups[name].epoch:
                self.trained[name, file] = tokens

    def resolve_resume(self, recipe, **options):
        return resolve_recipe(self.job_path, recipe, origin=(self.job, self.step), **options)

    def list_repeats(self, recipe, starts_new_epoch):
        """Return for each file whether a token repeats, under each pairing of its sources."""
        job = self.resolve_resume(recipe, min_weight=1, starts_new_epoch=starts_new_epoch)
        groups = get_groups(job, self.step)
        remaining = read_targets(job, 30 * len(recipe.sources), groups)
        renamed = rename_groups(self.groups, self.job.data, job.data)
        ends_all_epochs = starts_new_epoch or recipe.sequence_length != self.recipe.sequence_length

        def has_repeat(old_pair, pair):
            (old_name, _) = old_pair
            (name, file) = pair
            old_names = [n for n in self.groups if n in (name, old_name) or n not in groups]
            is_repacked = {self.packings[n] for n in old_names} != {recipe.sources[name].packing}
            epoch = groups[name].epoch
            is_restarted = is_repacked and (name not in renamed or epoch > renamed[name].epoch)
            if (ends_all_epochs or is_restarted) and epoch > self.groups[old_name].epoch:
                return False
            return not self.trained[old_pair].isdisjoint(remaining[name, epoch, file])

        old_pairs = self.trained.keys()
        pairs = list_pairs(recipe)
        repeats = [[has_repeat(pair, pair)] for pair in pairs & old_pairs]
        for file in FILE_NAMES:
            lost = [pair for pair in old_pairs - pairs if pair[1] == file]
            gained = [pair for pair in pairs - old_pairs if pair[1] == file]
            count = min(len(lost), len(gained))
            pairings = itertools.product(
                itertools.combinations(lost, count), itertools.permutations(gained, count)
            )
            repeats.append([any(map(has_repeat, *pairing)) for pairing in pairings])
        return repeats

    def check_resume(self, recipe, starts_new_epoch):
        """Check whether `recipe` is refused, and train it if it is not."""
        context = f"step {self.step}: {self.recipe} -> {recipe}, {starts_new_epoch=}"
        try:
            job = self.resolve_resume(recipe, starts_new_epoch=starts_new_epoch)
        except InputError as error:
            if starts_new_epoch or "--new-epoch" not in str(error):
                raise
            with (
                mock.patch.object(FileChanges, "refuse_moved_files"),
                mock.patch.object(FileChanges, "find_first_epochs", return_value={}),
            ):
                assert any(map(any, self.list_repeats(recipe, False))), f"refused: {context}"
        else:
            assert is_continuation(job, self.job), context
            repeats = self.list_repeats(recipe, starts_new_epoch)
            assert not any(map(all, repeats)), f"repeated: {context}"
            self.train_job(job, recipe, self.rename_sources(get_groups(job, self.step)))

    def rename_sources(self, groups):
        """Return `trained` by (name, epoch, file name), where a renamed order has its new name."""
        trained = {}
        for (name, file), tokens in self.trained.items():
            if tokens and name in groups:
                trained[name, self.groups[name].epoch, file] = tokens
            elif tokens:
                for new_name in groups.keys() - self.groups.keys():
                    if list_orders(groups[new_name]) >= list_orders(self.groups[name]):
                        # A file that several merged sources have begun continues in one.
                        key = new_name, groups[new_name].epoch, file
                        trained[key] = trained.get(key, tokens) & tokens
        return trained


@pytest.mark.parametrize("seed", range(100))
def test_a_resume_is_refused_only_if_a_token_would_repeat(tmp_path, seed):
    for index, name in enumerate(FILE_NAMES):
        tokens = index * FILE_TOKEN_COUNT + np.arange(FILE_TOKEN_COUNT, dtype=np.uint16)
        tokens[EOS_TOKEN_ID] = EOS_TOKEN_ID
        tokens.tofile(tmp_path / f"{name}.bin")
    generator = random.Random(seed)
    sources = {
        name: generate_source(generator, "".join(generator.sample(FILE_NAMES, 2))) for name in "xy"
    }
    job_path = write_job_file(tmp_path, config={"vocab_size": 2048})
    oracle = Oracle(job_path, mutate_recipe(generator, Recipe(sources, 4)))
    recipes = [oracle.recipe]
    for _ in range(8):
        recipe = generator.choice([generator.choice(recipes), oracle.recipe, oracle.recipe])
        recipes.append(mutate_recipe(generator, recipe))
        oracle.check_resume(recipes[-1], starts_new_epoch=generator.random() < 0.1)
