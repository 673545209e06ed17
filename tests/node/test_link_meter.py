from soapstone.node.link_meter import measure_links, probe_links
from soapstone.protocol.messages import MeasureLinks, ProbeLinks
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
    assert measure_links(request, SECRET) is None


def test_a_probe_gives_a_rate_for_each_store_and_zero_for_a_closed_one(tmp_path):
    served, closed = ServedStore(tmp_path / "served"), ServedStore(tmp_path / "closed")
    closed.close()
    addresses = served.address, closed.address
    request = ProbeLinks(probe_id=7, addresses=addresses, seconds=1.5, pauses_worker=False)
    try:
        answer = probe_links(request, SECRET)
    finally:
        served.close()
    assert answer.probe_id == 7
    assert answer.rates_gbit_s[0] > 0 == answer.rates_gbit_s[1]
