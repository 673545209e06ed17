"""A linearizable metadata store in memory, which can time out and lose values."""

from soapstone.controller.metadata.store import MetadataUnavailableError, Outcome


class MemoryStore:
    """With a `queue`, `timeout_rate` of its transactions time out.

    `on_change` gets the puts of each applied transaction. `store_id` stands for etcd's cluster id.
    """

    def __init__(self, queue=None, on_change=lambda puts: None):
        self.entries = {}
        self.corrupt_keys = set()
        self.store_id = "store"
        self.timeout_rate = 0.0
        self.on_change = on_change
        self._queue = queue

    def read_value(self, key):
        return self.entries.get(key)

    def read_range(self, prefix, after, limit):
        keys = sorted(key for key in self.entries if key.startswith(prefix) and key > after)
        return [(key, self.entries[key]) for key in keys[:limit]]

    def read_prefixes(self, prefixes):
        return [entry for prefix in prefixes for entry in self.read_range(prefix, "", None)]

    def list_corrupt_keys(self, prefix):
        return sorted(key for key in self.corrupt_keys if key.startswith(prefix))

    def corrupt_values(self, prefix):
        """Leave the keys with `prefix` out of all reads, as a failed checksum does."""
        self.corrupt_keys |= {key for key in self.entries if key.startswith(prefix)}
        self.entries = {k: v for k, v in self.entries.items() if k not in self.corrupt_keys}

    def apply(self, transaction):
        """Apply `transaction`, or time out and apply it at once, later or never."""
        if self._queue is None or self._queue.random.random() >= self.timeout_rate:
            return self.apply_now(transaction)
        draw = self._queue.random.random()
        if draw < 0.4:
            self.apply_now(transaction)
        elif draw < 0.8:
            self._queue.schedule(self._queue.draw_delay(2.0), self.apply_now, transaction)
        raise MetadataUnavailableError("timed out")

    def apply_now(self, transaction):
        values = {key: self.entries.get(key) for key in transaction.conditions}
        if values != transaction.conditions:
            return Outcome(False, values)
        if prefixes := transaction.deleted_prefixes:
            self.entries = {k: v for k, v in self.entries.items() if not k.startswith(prefixes)}
            self.corrupt_keys = {key for key in self.corrupt_keys if not key.startswith(prefixes)}
        for key in transaction.deleted_keys:
            self.entries.pop(key, None)
        self.entries.update(transaction.puts)
        self.corrupt_keys.difference_update(transaction.puts, transaction.deleted_keys)
        self.on_change(transaction.puts)
        return Outcome(True)

    def compact(self):
        pass

    def close(self):
        pass
