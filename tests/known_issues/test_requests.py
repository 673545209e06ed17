"""Open limits of export credentials."""

from contextlib import closing, suppress

import pytest

from soapstone.client import Client
from soapstone.storage import messages
from soapstone.transport.connection import open_connection
from tests.end_to_end.test_shared_cluster import start_cluster, wait_for_end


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
