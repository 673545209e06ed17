"""Two copies from opposite ends keep and report what they have when their sources vanish."""

import threading

import pytest
from msgspec.structs import replace

from soapstone.protocol.checkpoint import StateKey
from soapstone.storage import copying
from soapstone.storage.errors import ChunksUnavailableError
from tests.support.stores import SECRET, build_copy, generate_states, write_states


@pytest.mark.parametrize(("is_reversed", "expected"), [(False, ((0, 3),)), (True, ((2, 5),))])
def test_a_copy_whose_source_fails_reports_its_chunks(
    open_store, monkeypatch, is_reversed, expected
):
    source, target = open_store("a", 1), open_store("b", 1)
    states, key = generate_states(dict.fromkeys(range(5), 100)), StateKey(1, 1)
    write_states([source], key, states)
    verify_links = copying.verify_links
    numbers = []

    def fail_fourth_chunk(number, *arguments):
        numbers.append(number)
        if len(numbers) > 3:
            raise ConnectionResetError
        return verify_links(number, *arguments)

    monkeypatch.setattr(copying, "verify_links", fail_fourth_chunk)
    request = replace(build_copy([source], key, states, generation=1), is_reversed=is_reversed)
    with pytest.raises(ChunksUnavailableError):
        copying.copy_chunks(target.store, request, SECRET, threading.Event())
    (report,) = target.store.take_found_chunks()
    assert [holding.chunks for holding in report.holdings] == [expected]
