"""The tensors of a safetensors file must fill it exactly."""

import pytest
from safetensors import SafetensorError, safe_open

from soapstone.spec.errors import InputError
from tests.support.checkpoints import write_constant_model
from tests.support.jobs import build_tiny_job
from tests.support.models import read_model


def prepend_partial_download(content):
    return content[: len(content) // 2] + content


def overlap_first_tensors(content):
    """Return `content` with the head at the byte range of the equally large embedding."""
    size_bytes = 101 * 48 * 4
    data_bytes = len(content) - 8 - int.from_bytes(content[:8], "little")
    old = f"[{data_bytes - size_bytes},{data_bytes}]".encode()
    assert content.count(old) == 1
    return content.replace(old, f"[0,{size_bytes}]".encode().ljust(len(old)))


@pytest.mark.parametrize("corrupt_content", [prepend_partial_download, overlap_first_tensors])
def test_a_file_that_the_library_refuses_is_refused(tmp_path, corrupt_content):
    directory = write_constant_model(build_tiny_job(tmp_path), tmp_path / "model")
    path = directory / "model.safetensors"
    path.write_bytes(corrupt_content(path.read_bytes()))
    with pytest.raises(SafetensorError):
        safe_open(path, "np")
    with pytest.raises(InputError, match=r"model\.safetensors is corrupt"):
        read_model(init_from=str(directory))
