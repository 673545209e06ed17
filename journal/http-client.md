# The client on `requests`

## Problem

`client.py` had 696 lines and four jobs: the routes, failover, decoding, and HTTP itself, which it drove through `http.client`.
`requests` was already a dependency, for etcd. The client is now a package with one module for each job.

## Options

| Option | Result |
|---|---|
| `requests.Session` | Reads proxies, `.netrc` and CA bundles from the environment and follows redirects, unless each is switched off. `.netrc` would replace the token. |
| `verify=ca_file` | Without a CA file it trusts `certifi` instead of the system's authorities. It cannot take the `SSLContext` that callers already pass. |
| **A transport adapter, with the caller's `SSLContext`** | Reads nothing from the environment, and follows no redirect. Chosen. |

Three behaviours of the library needed code, and each has a test in `tests/client/test_http.py`:

- It normalizes paths. `DELETE /jobs/ID/pins/..` would have become a request for the job itself, so the URL is set after the preparation.
- A connection that closes within the headers is an empty response with status 200, as in `http.client`. The client retries it.
- Its errors nest three messages. The client reports the socket's own error.

## Cost

The commit against its parent, alternately, on three cores of a busy AMD EPYC (Zen 4):

| | `http.client` | `requests` |
|---|---|---|
| `soapstone status`, median (range) of 21 runs | 457 ms (332 to 519) | 530 ms (462 to 618) |
| `soapstone --help`, likewise | 460 ms (380 to 511) | 425 ms (349 to 510) |
| Client's CPU time for a request, three runs | 0.37 to 0.45 ms | 0.98 to 1.23 ms |
| Resident memory after importing the node's agent | 54 MiB | 60 MiB |

The library is imported at the first request, so commands that send none do not pay for it. Nodes import it before they fork, and share it.
No training step sends an HTTP request. Nothing became faster: the gain is less protocol code of our own.
