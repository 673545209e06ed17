"""The deletion of unused blocks continues across terms."""

import time

from soapstone.controller.metadata.attachments import AttachmentStore
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.services import maintenance
from tests.support.threaded_controller import ThreadedController

BLOCK_ID = "0" * 32


def test_unused_blocks_are_deleted_between_frequent_failovers(tmp_path, monkeypatch):
    monkeypatch.setattr(maintenance, "BLOCK_DELETION_SECONDS", 1.0)
    monkeypatch.setattr(maintenance, "BLOCK_TIMER_SECONDS", 0.1, raising=False)
    for term_index in range(40):
        with ThreadedController(tmp_path) as controller:
            attachments = controller.controller.active.attachments
            if term_index == 0:
                attachments.write_block(BLOCK_ID, b"block")
            time.sleep(0.4)
            if not attachments.list_blocks():
                break
    else:
        raise AssertionError("the block is still stored after 40 terms")


def test_a_block_that_was_named_in_an_earlier_term_survives_one_deletion(store):
    metadata = Metadata(store)

    def begin_term():
        return AttachmentStore(metadata, metadata.begin_term(metadata.read_leadership(), "a"))

    begin_term().write_block(BLOCK_ID, b"block")
    assert begin_term().delete_unused_blocks() == set()
    assert begin_term().list_missing_blocks([BLOCK_ID]) == []
    assert begin_term().delete_unused_blocks() == set()
    assert begin_term().delete_unused_blocks() == {BLOCK_ID}
