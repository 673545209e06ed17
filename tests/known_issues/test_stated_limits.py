"""Limits that the manual states, and that can give a wrong result."""

import numpy as np
import pytest
from msgspec.structs import replace
from tokenizers import Regex, pre_tokenizers

from soapstone.data.text_pieces import CONTEXT_CHARACTERS, PIECE_CHARACTERS
from soapstone.data.tokenize import tokenize_files
from soapstone.protocol.registry import MAX_VERDICT_COUNT, Verdict, limit_verdicts
from soapstone.spec.errors import InputError
from soapstone.spec.job import InitialState, InputFile
from tests.data.test_distant_text import write_bpe
from tests.simulation import test_descendants as descendants
from tests.simulation.world import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cut sees 128 characters")
def test_a_pre_tokenizer_may_look_far_past_a_word(tmp_path):
    quotation_or_word = pre_tokenizers.Split(Regex(r'"[^"]*"|\w+|.'), "isolated")
    tokenizer = write_bpe(tmp_path, 'xa "', [("a", " ")], quotation_or_word)
    prefix = "x " * ((PIECE_CHARACTERS - CONTEXT_CHARACTERS) // 2)
    text = prefix + '"' + "xa " * PIECE_CHARACTERS + '"'
    (tmp_path / "a.txt").write_text(text)
    result = tokenize_files([f"{tmp_path}/a.txt"], str(tmp_path), tmp_path / "a.bin")
    assert np.array_equal(np.fromfile(result.path, result.dtype), tokenizer.encode(text).ids)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the verdicts are bounded")
def test_a_wrong_step_is_refused_after_many_newer_verdicts():
    world = World(seed=1, node_count=3, stores_registry=True)
    parent_id = descendants.train_parent(world)
    descendants.start_verification(world, parent_id)
    world.wait_for_status(parent_id, "failed")
    descendants.delete_job(world, parent_id)
    queue = world.coordinator.queue
    submitted_at = queue.registry.verdicts[parent_id].submitted_at
    newer = {f"job-{n}": Verdict(submitted_at + 1, 1) for n in range(MAX_VERDICT_COUNT)}
    queue.update_registry(verdicts=limit_verdicts(queue.registry.verdicts | newer))
    files = (InputFile(f"/backups/{parent_id}/step-20/model.safetensors", 1, "0"),)
    job = replace(descendants.build_child(20), initial_state=InitialState(files, files, files, "0"))
    with pytest.raises(InputError, match="first wrong step is step 14"):
        world.submit_job(job, "child")
