"""TCP proxies between one controller and the etcd members, which can hold traffic."""

import socket
import threading
from contextlib import suppress

BUFFER_BYTES = 1 << 16


class EtcdProxy:
    """Forwards connections from its `url` to `target_url`, until `close`.

    While `may_request` or `may_reply` is clear, that direction is held. Held requests arrive late,
    even if their client has timed out and closed the connection.
    """

    def __init__(self, target_url):
        self.may_request = threading.Event()
        self.may_reply = threading.Event()
        self.release_traffic()
        self._target = ("127.0.0.1", int(target_url.rpartition(":")[2]))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def release_traffic(self):
        self.may_request.set()
        self.may_reply.set()

    def close(self):
        self.release_traffic()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self):
        with suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                threading.Thread(target=self._serve_client, args=(client,), daemon=True).start()

    def _serve_client(self, client):
        with client, suppress(OSError), socket.create_connection(self._target) as server:
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            arguments = (client, server, self.may_request)
            thread = threading.Thread(target=_forward_bytes, args=arguments, daemon=True)
            thread.start()
            _forward_bytes(server, client, self.may_reply)
            thread.join()


def _forward_bytes(source, target, may_forward):
    """The end of `source` is not forwarded at once, because etcd would cancel a late request."""
    was_held = False
    with suppress(OSError):
        while data := source.recv(BUFFER_BYTES):
            was_held = not may_forward.is_set()
            may_forward.wait()
            target.sendall(data)
    threading.Event().wait(was_held)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)
