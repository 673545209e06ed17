from soapstone.node.link_meter import measure_links
from tests.support.stores import SECRET, ServedStore


def test_links_are_measured_against_a_store_and_not_against_a_closed_one(tmp_path):
    store = ServedStore(tmp_path / "peer")
    try:
        links = measure_links([store.address] * 2, SECRET, 2.0)
    finally:
        store.close()
    assert min(links.network_gbit_s, links.network_cpu_seconds_per_gb, links.round_trip_ms) > 0
    assert measure_links([store.address], SECRET, 2.0) is None
