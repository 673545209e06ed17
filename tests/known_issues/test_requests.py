"""Open limits of takeovers, unused blocks and export credentials."""

import asyncio
from contextlib import closing, suppress
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.controller.maintenance import BLOCK_DELETION_SECONDS, MetadataMaintenance
from soapstone.spec.job import InputFile, TokenFile
from soapstone.storage import messages
from soapstone.transport.connection import open_connection
from tests.end_to_end.test_shared_cluster import start_cluster, wait_for_end
from tests.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each job stores its list of files")
def test_a_takeover_reads_the_file_list_of_a_sweep_once(tmp_path):
    files = tuple(
        TokenFile(InputFile(f"/{i}.bin", 200, "0"), "uint16", 0, 100) for i in range(2000)
    )
    stored_bytes = []
    with ThreadedController(tmp_path) as controller:
        for seed in range(3):
            controller.client.submit_job(
                build_job(seed=seed, data=replace(build_job().data, files=files))
            )
            entries = controller.controller.store.read_prefixes(["blobs/", "file-lists/"])
            stored_bytes.append(sum(len(value) for _, value in entries))
    assert stored_bytes[-1] < 2 * stored_bytes[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each term restarts the timer")
def test_unused_blocks_are_deleted_between_frequent_failovers():
    maintenance = Mock()
    maintenance._coordinator.restoration.is_awaiting_nodes = False

    async def run_term():
        loop = asyncio.get_running_loop()
        loop.time = lambda: 0.0
        task = loop.create_task(MetadataMaintenance._delete_unused_blocks_forever(maintenance))
        await asyncio.sleep(0)
        loop.time = lambda: 0.9 * BLOCK_DELETION_SECONDS
        for _ in range(5):
            await asyncio.sleep(0)
        task.cancel()

    for _ in range(5):
        asyncio.run(run_term())
    assert maintenance._attachments.delete_unused_blocks.called


@pytest.mark.process
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stores learn of no revocation")
def test_an_export_credential_ends_with_its_token(tmp_path):
    with start_cluster(tmp_path) as cluster:
        client = Client(cluster.address, cluster.operator.add_user("ada"), 120)
        job_id = client.submit_job(cluster.job)
        wait_for_end(client, job_id)
        pinned = client.pin_step(job_id, "pin")
        cluster.operator.remove_user("ada")
        credential, location = pinned.credential, pinned.location
        shard = location.shards[0]
        address = location.stores[shard.holders[0]]
        arguments = (credential.key, messages.STORE_LABEL, 60, credential.expires_at)
        with suppress(ConnectionError), closing(open_connection(address, *arguments)) as connection:
            numbers = (shard.chunks[0][0],)
            connection.send(
                messages.ReadChunks(job_id, location.key, numbers, ticket=credential.ticket)
            )
            reply = connection.receive(messages.ChunkStart | messages.Failure)
            assert isinstance(reply, messages.Failure)
