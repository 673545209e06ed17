"""The controller: state machines without I/O, and the sockets, metadata and API around them."""
