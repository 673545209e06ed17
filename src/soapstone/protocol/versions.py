"""The versions that must match between the members of a cluster."""

import msgspec

from soapstone.kernels.constants import ARITHMETIC_VERSION

PROTOCOL_VERSION = 5
STORAGE_VERSION = 5
METADATA_VERSION = 5


class Versions(msgspec.Struct, frozen=True):
    """The formats of messages and stored chunks, and the arithmetic of the kernels."""

    protocol: int
    storage: int
    arithmetic: int

    def describe_differences(self, expected: "Versions") -> list[str]:
        """Return one phrase for each version that differs from `expected`."""
        return [
            f"{name} version {getattr(self, name)}, expected {getattr(expected, name)}"
            for name in self.__struct_fields__
            if getattr(self, name) != getattr(expected, name)
        ]


VERSIONS = Versions(PROTOCOL_VERSION, STORAGE_VERSION, ARITHMETIC_VERSION)
