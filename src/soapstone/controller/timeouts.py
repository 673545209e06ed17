"""The controller's timeouts. They affect how long a fault costs, and never safety."""

import msgspec


class Timeouts(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Durations in seconds.

    Attributes:
        heartbeat_seconds: The interval between a node's heartbeats.
        silence_seconds: A node, worker or controller that is silent for this long has failed.
        stall_seconds: A job whose workers all make no progress for this long is restarted. It
            doubles with each stall until the next commit.
        settle_seconds: Planning waits until no node has joined for this long.
        startup_seconds: The longest wait for the expected nodes of a cluster that is starting.
        retry_seconds: The first delay before a failed operation is repeated.
        exclusion_seconds: How long a node is avoided after its first fault. It doubles with
            each further one.
        repair_seconds: How long a job without workers waits for a disconnected holder before
            its chunks are copied elsewhere.
    """

    heartbeat_seconds: float = 0.5
    silence_seconds: float = 5.0
    stall_seconds: float = 30.0
    settle_seconds: float = 1.0
    startup_seconds: float = 120.0
    retry_seconds: float = 1.0
    exclusion_seconds: float = 30.0
    repair_seconds: float = 5.0

    def scale_detection(self, factor: float) -> "Timeouts":
        """Return these timeouts for a cluster whose members respond `factor` times as slowly."""
        return msgspec.structs.replace(
            self,
            heartbeat_seconds=factor * self.heartbeat_seconds,
            silence_seconds=factor * self.silence_seconds,
            stall_seconds=factor * self.stall_seconds,
        )
