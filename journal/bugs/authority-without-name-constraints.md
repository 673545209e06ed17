# The authority of `init` could vouch for any site

**Found by** reading (K46).

**Symptom.** Users are told to trust `ca.crt` in their browsers. With `ca.key`, anyone could then issue a certificate for any domain that those browsers would accept.

**Cause.** The certificate had no name constraints.

**Fix.** It permits private IPv4 networks, and the controllers' addresses and names. A constraint without any DNS name permits all of them, so the list always has `invalid`. A rerun of
`init` that needs another name, or finds an unconstrained certificate, issues a new one for the same key. Certificates for the earlier names
[stay valid under both](added-dns-name-breaks-renewal.md).

**Rejected.** Refusing a rerun with a new name, which the guide allows.

**Cost.** A new public address or name needs the new `ca.crt` on the machines that use it. An existing site is protected only once its users have replaced `ca.crt`.

**Tests.** `tests/controller/dashboard/test_https.py`, in Chromium, and `test_a_rerun_with_another_name_extends_the_authority` in `tests/operations/test_init.py`.
