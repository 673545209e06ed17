# A store's handshake had no deadline

**Found by** independent model testers (follow-up, stress): `followup/store_handshake_has_no_deadline`.

**How it showed.** A peer without the secret sent one byte every 10 s, and held a store's thread for minutes.

**Cause.** The 30 s were a socket timeout, which applies to each system call.

**Fix.** `Connection.authenticate_as_server` has one deadline. It costs nothing.

**Test.** The last of `tests/storage/test_request_limits.py`, with a simulated clock.
