# A renewal with a further DNS name stopped the cluster

**Found by** an independent model tester, operator: `added_dns_name_breaks_renewal`. Its script is lost, so the case was rebuilt from its name.

**Symptom.** After `init` ran again with another `--dns-name`, and the guide's renewal installed `host.crt`, etcd's members refused each
other with "bad certificate".

**Cause.** One certificate had the address and all names. The installed `ca.crt` does not permit the new name, and a verifier then refuses the whole
certificate, whichever name it asked for.

**Fix.** `host.crt` has one certificate for the addresses, and then one for each name, all for one key. The controller presents the one
that the client asks for (`transport/tls.py`).

**Rejected.** Copying `ca.crt` during the renewal. Every node and every user would need it before the first restart.

**Failed attempt.** The first fix passed each certificate through a temporary file, so a controller did not start on a full root file system
(an independent model tester, `access4/full_temporary_directory`). It now uses a pipe (`tests/transport/test_tls.py`).

**Cost.** etcd presents only the first certificate, so after a renewal it must be reached by address, as the files of `init` do.
A controller of an earlier release serves no name from such a file.

**Test.** `test_a_renewal_with_an_added_name_works_with_the_installed_authority` in `tests/operations/test_site.py`, and the last of `test_init.py`.
