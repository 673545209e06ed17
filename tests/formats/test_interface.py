"""Commands, programs and job files that follow the last release's manual still work."""

from tests.support.commands import read_json
from tests.support.interface import RELEASED_PATH, describe_interface


def test_every_released_option_parameter_and_key_remains():
    interface = describe_interface()
    missing = {
        key: set(names) - set(interface.get(key, ()))
        for key, names in read_json(RELEASED_PATH).items()
        if key not in interface or not set(names) <= set(interface[key])
    }
    assert not missing
