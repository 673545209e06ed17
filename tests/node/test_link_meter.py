from soapstone.node.link_meter import measure_links
from soapstone.protocol.messages import MeasureLinks
from tests.support.stores import SECRET, ServedStore


def test_links_are_measured_against_a_store_and_not_against_a_closed_one(tmp_path):
    store = ServedStore(tmp_path / "peer")
    request = MeasureLinks(
        addresses=(store.address,) * 2, seconds=1.5, cross_rack_addresses=(store.address,)
    )
    try:
        links = measure_links(request, SECRET)
    finally:
        store.close()
    assert min(links.network_gbit_s, links.network_cpu_seconds_per_gb, links.round_trip_ms) > 0
    assert links.cross_rack_round_trip_ms > 0
    assert links.min_uplink_gbit_s > 0
    assert measure_links(request, SECRET) is None
