# The code against its libraries, and the tests against their timing

I read the code beside the documentation, issue trackers and installed sources of what it relies on:
etcd 3.4.23, etcd3gw 2.8, SQLite 3.40, fsspec and s3fs 2026.9, aiohttp 3.14, safetensors 0.8, Numba 0.68,
and Transformers 5.27 and 4.57. Then I reread each limit and warning in docs/ and in the code. The machine
was shared (load 15 to 85 on 32 cores), so times are rough.

## Mismatches that were fixed

| What the code assumed | What is true | Result | Evidence |
|---|---|---|---|
| A range request to etcd is linearizable | It can be stale after a process pause ([etcd issue 20418](https://github.com/etcd-io/etcd/issues/20418), fixed in 2026) | A woken controller beside a woken etcd leader could show an earlier step | Not reproduced. The installed binary has the retry that the fix changes |
| At etcd's quota, the operator saves and deletes old jobs | Every transaction is refused, so no controller is active | The manual's procedure could not be run, and clients saw only "standing by" | `test_etcd_store.py`, with a quota of 1 MiB |
| Loopback is private | Every user of the machine reaches it | Anyone could change the metadata of `local --controllers 3` | `test_cluster_commands.py` |
| A file that fsspec was writing is dropped on an exception | Its `__exit__` commits what it has | A cancelled upload cut a complete backup's weights to 100 bytes, under a valid manifest | `test_agent_backups.py`, and on S3 `test_remote.py` |
| A backup's directory has nothing to lose | It may hold a complete backup | A failed or deposed writer removed its manifest before reading anything | `test_agent_backups.py` |
| `isfile` raises if it cannot tell | It returns False for any failure | After one 503, a Megatron file was read as headerless, or an export lacked tokenizer files | `test_remote.py` |
| `write_atomically` and `mkdir` are durable | A name needs an fsync of its directory | A power loss could drop the manifest of a backup whose pin was already released, or the state's directory | By reading; `test_atomic_files.py` checks the calls |
| Any Transformers reads an export alike | Version 4 ignores `rope_parameters` | It silently used `rope_theta` = 10000: loss 7.72557 for 7.33176 on a random model | Run on 4.57.6, whose loss is now 7.33176 |
| Text without spaces may be cut anywhere | A Metaspace tokenizer marks each piece's start | 1.5M Chinese characters gave 7 extra ids and another decoded text with XLM-RoBERTa's tokenizer | `test_tokenize.py`; the ids are now equal |
| psutil reports the memory that a process may use | It reports the machine's | In a container, default node limits exceeded the container's | `test_machine.py`, with a simulated limit file |
| Plan files and exports need no version | | A later release could misread them | `tests/formats/test_fixtures.py` |

The same-size edit of a large corpus was on my list too; [token files](token-files.md) has its fix.

### Stale reads

| Option | Verdict |
|---|---|
| Require a fixed etcd | Debian 12 ships 3.4.23, and the manual installs that |
| Refuse a response with a lower revision than this process has seen | Free, but a controller that paused with its etcd member has seen no later revision |
| Read in a transaction that also deletes an absent key | Chosen. Raft orders it like a write, and it makes no revision |

On three members on loopback, medians of 200 reads in three rounds: 3.4 to 4.8 ms before and 4.3 to 5.2 ms
after; with TLS, 3.9 to 5.3 ms and 6.4 to 7.4 ms. A commit makes no read.

### Uploads

My first fix, `open(autocommit=False)` with `commit` and `discard`, depends on the backend: the memory file system
commits at `open` unless it is in a transaction. `put_file` is atomic on S3 but not in the base class. A
transaction for each file, on an instance of its own, works on both.

### Credentials for `local`

etcd's own accounts can only be enabled once it is serving. Unix sockets would need an HTTP adapter of our
own. So each start writes a new authority and one certificate to `state/`, with the code that `init` uses.

## Checked, and in agreement

| Subject | Checked |
|---|---|
| etcd's limits | A blob part is 512 KiB of the 1.5 MiB a request. Node batches are 128 operations. A record's write stays below that unless over 120 placements change in one write |
| etcd's gateway | Some 3.4 releases limit a response to 4 MiB ([issue 14997](https://github.com/etcd-io/etcd/issues/14997)), and a page of blobs was just over that. Wrong guess for 3.4.23, which returned 10 MiB; I halved the page anyway |
| Ambiguous errors, leases, compaction | Every write is conditional, and is settled by repeating it. No lease, watch or old revision is used |
| SQLite | `synchronous=FULL` syncs the log at each commit. A new controller's first write syncs what a killed one left. The WAL-reset corruption before 3.51.3 needs two connections, and a controller has one |
| fsync and O_DIRECT in the store | File, rename, directory, in that order. A failed fsync deletes the segment. Buffers and offsets are aligned to 4 KiB. The agent forks its zygote before it has a direct-I/O buffer |
| Numba | The cache key covers all kernel sources, the target and the versions. No Numba thread pool exists at a fork. The self-test runs on the loaded code |
| aiohttp | The size limit applies to the body as it is read, and a sender is authenticated first |
| safetensors | The library loads our files and we load its files, in the tests. We also accept gaps between tensors, which is harmless |
| Config defaults | For all four families, a config with only `model_type` parses to the same architecture as the full default config of 5.27.1 and of 4.57.6 |
| Config keys | Every key that the four modeling files read is implemented or refused, or belongs to another head or to inference |
| Hub ids | Offline, or with the hub unreachable, a cached model loads and another gets one message |

One step of `soapstone reference` from a hub id, then the export in Transformers, on 2,400 tokens or so:

| Model | Our validation loss | The export's loss in Transformers |
|---|---|---|
| `distilbert/distilgpt2` | 3.3977951 | 3.3977954 |
| `openai-community/gpt2` | 3.1044616 | 3.1044613 |
| `HuggingFaceTB/SmolLM2-135M-Instruct` | 2.6892306 | 2.6892305 |

No key was missing or unexpected, and the tokenizers' ids and chat templates were equal.

## Left alone

| What | Why |
|---|---|
| History is not archived | 8 GiB, now also in `local`, hold 75 million steps before `doctor` warns: centuries at the target's 400 s steps. At the quota nothing is lost, and the recovery is tested. An archive would be a second durable store to keep consistent |
| Read credentials expire by the wall clock | A store whose clock is an hour ahead refuses an export with a clear message, and the other holder is tried. One that is behind lets an owner read its own job for longer. Neither changes a result |
| After a failed `fdatasync` and a restart, a store may trust a record that is only in the page cache | A power loss then gives it an older record, which the protocol tolerates as an old disk |
| `generation_config.json` is not exported | Transformers derives it from `config.json`. For the three models above it had the same token ids |
| 230,000 characters without a space or a clause's end are cut anywhere | The alternative is unbounded memory, for input that is not prose |
| Replacing a backup in place has a short window without a manifest | It covers only renames. Closing it needs an exchange of directories, which would drop the user's other files |

## Fixtures

The fixtures are the directories of real commands, 170 kB in all ([formats](../docs/formats.md)). Paths in
a job are absolute and sit in compressed, hashed blobs, so I could not rewrite them afterwards; the job names
its tokens under `/proc/self/cwd` instead. Reaching the last digest is too weak a test by itself, because
a store takes what it cannot decode for lost, and the other copy hides that. So the tests also read each
store alone, and compare a stored commit time. They failed for each of four deliberate changes: the store's
magic number, the history's keys, the export's directories and a plan's phase numbers.

## Tests that depended on timing

CI had failed because an outage of 0.15 s fell between two polls of the recorder. Its replacement records the
test's own status replies. I did not write it, and checked it in both durable formats:

| Change | Old test | Replacement |
|---|---|---|
| The recorder polls every 3 s | Fails as in CI | Passes |
| The job does not pause | | Fails; without its own assertion, the checker fails it |
| Stores do not verify what they read | | Fails |

It only adds observations, so it is at least as strict. Reading the other tests found these, none of
which had failed yet:

| Test | Depended on | Now |
|---|---|---|
| Four tests of `train`, and the one on 200 nodes | The kill landing before the job's end. 100 steps took 3 to 5 s on a busy machine. On 200 nodes, the kill once landed after step 4 of 6 | A SQLite trigger blocks a later commit until the fault is in |
| `rebuild` is refused for an intact job | The stores answering before the next command started | It waits for two copies |
| Faults during a recovery | No switch of plans between finding a worker and killing it | It waits for a worker |
| Both holders lost | The recorder seeing one exact reason | It waits for the holders' names |
| The checker's outage rule (too lenient) | A user's pause counted as the job's | It does not |
| Progress after the last fault (too lenient) | Earlier steps that had not been polled counted | The jobs are listed first |

Tests that assert that no recovery happened still assume that no process starves for 5 s.
