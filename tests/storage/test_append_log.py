"""Damage to a log costs only the values that it touches."""

from soapstone.storage.append_log import append_values, compress_log, read_values


def test_a_torn_and_a_corrupt_line_lose_no_other_value(tmp_path):
    path = tmp_path / "log"
    append_values(path, ["first", "corrupt", "torn"])
    path.write_bytes(path.read_bytes().replace(b"corrupt", b"Corrupt")[:-2])
    append_values(path, ["last"])
    assert read_values(path, str) == ["first", "last"]


def test_a_compressed_log_can_grow(tmp_path):
    path = tmp_path / "log"
    assert read_values(path, int) == []
    for value in range(3):
        append_values(path, [value])
        compress_log(path)
    append_values(path, [3])
    assert read_values(path, int) == [0, 1, 2, 3]
