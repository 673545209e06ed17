# Compressed requests without a token froze the controller

- **Found by:** an independent model tester, clients: `clients/gzip_body_stalls_controller` (H1 of 77115ddf).
- **Symptom:** Twelve requests of 1 MB with `Content-Encoding: gzip` got status 401. The controller then answered nothing for 10 to 12 s,
  and lost all of its nodes.
- **Cause:** After a response, aiohttp reads and discards the rest of the body for up to 10 s, on the event loop. It decompresses what
  it discards. The same discarding parses every chunk of a chunked body, so chunks of one byte also cost far more than their bytes.
- **Fix:** Nothing is decompressed, and an encoded body gets status 415. A body of unknown length that is still arriving after the
  response ends its connection. A body with a `Content-Length` is still discarded, which only copies bytes.
- **Rejected:** `lingering_time=0` for all requests. A client with a wrong token and a large job would then see a reset connection
  instead of status 401.
- **Cost:** A program that compressed its requests must stop. The client never did, and the manual never offered it.
- **Tests:** `test_a_compressed_body_is_refused_and_not_expanded` and `test_a_refused_body_of_unknown_length_ends_its_connection`.
