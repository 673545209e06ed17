"""The work of a copy does not grow with the number of steps that its target stores."""

import threading

from soapstone.protocol.checkpoint import StateKey
from soapstone.storage import segment
from soapstone.storage.copying import copy_chunks
from tests.support.stores import SECRET, build_copy, generate_states, write_states


def test_a_copy_reads_only_the_indexes_of_its_own_step(open_store, monkeypatch):
    source, target = open_store("a", 1), open_store("b", 1)
    states = generate_states({0: 100})
    for step in range(1, 9):
        write_states([source, target], StateKey(step, 1), states)
    paths = []
    monkeypatch.setattr(segment, "restore_index", lambda disk, path, index: paths.append(path))
    request = build_copy([source], StateKey(3, 1), states, generation=1)
    copy_chunks(target.store, request, SECRET, threading.Event())
    assert [path.name.partition("-")[0] for path in paths] == ["3"]
