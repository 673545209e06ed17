# Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test. `AREA/NAME` is a tester's script, and a
K, W, H or R number an entry of the list of known bugs of 61a24c2; neither is part of this repository.

- [Written backups stayed on the list of missing ones](abandoned-backups-not-checked.md)
- [The progress of a long rebuild was deleted at once when copies returned](abandoned-progress-expires-early.md)
- [An absent node stopped the copying of history rows](absent-node-stops-row-copies.md)
- [A job that was submitted after a restore blocked all listings](accepted-steps-not-stored.md)
- [An acknowledged job's tokenizer had no copy](acknowledged-tokenizer-has-no-copy.md)
- [A renewal with a further DNS name stopped the cluster](added-dns-name-breaks-renewal.md)
- [A node with a new address kept advertising the old one](address-change.md)
- [An adopted last step was not kept](adopted-last-step-is-not-kept.md)
- [A child of an adopted pin stayed suspect](adopted-pin-suspects-child.md)
- [A second rollback undid a step that the first had adopted](adopted-step-has-one-record.md)
- [An older step is shown if every machine that knew the newer one is rolled back (open)](all-witnesses-rolled-back.md)
- [The API dropped unknown keys of a job](api-ignores-unknown-job-keys.md)
- [An inconsistent sequence length gave status 500](api-sequence-length-gives-500.md)
- [Archived jobs whose holders returned on one host were never repaired](archived-holders-on-one-host.md)
- [The audit counts a backup below one host's empty mount point](audit-counts-local-backups.md)
- [The audit did not look for the backup of a last step](audit-omits-last-step.md)
- [The authority of `init` could vouch for any site](authority-without-name-constraints.md)
- [Backfill kept a user from repaying the turn of her large job](backfill-starves-large-job.md)
- [A host without the mount reported existing backups as missing](backup-audit-trusts-one-host.md)
- [A second full-state export deleted a user's file in `optimizer/`](backup-deletes-optimizer-files.md)
- [A swapped link made a node write outside the data roots](backup-follows-swapped-link.md)
- [A backup belonged to a name, or to everyone](backup-owner-by-name.md)
- [A full-state export replaced the backup of a sibling job](backup-replaces-sibling.md)
- [Staging a backup for a URL filled the disk of a running job](backup-staging-fills-disk.md)
- [A node without the shared file system wrote backups to its own disk](backup-to-unmounted-share.md)
- [A new `backup_url` of an ended job wrote no backup during `verify`](backup-url-ignored-during-verify.md)
- [`backup_url` was read in two ways](backup-url-misread.md)
- [A backup to the old URL counted for the new one](backup-url-race.md)
- [A trailing slash made `backup_url` a new destination](backup-url-trailing-slash.md)
- [The nesting limit skipped `model.base_config`](base-config-nesting.md)
- [A job beyond its node quota delayed another user's priority](blocked-job-delays-priority.md)
- [A burst of submissions skipped the check of the sample order](busy-reader-skips-order-check.md)
- [A `cancel` after a restore dropped an acknowledged `update`](cancel-drops-returning-update.md)
- [Cancelling a rebuild made a finished job cancelled](cancelled-rebuild-cancels-finished-job.md)
- [`[^v]` in a glob selected the files that it should exclude](caret-glob-selects-opposite-files.md)
- [A holder's check of its redo logs counted as a stall](chain-check-counts-as-stall.md)
- [A user was charged for nodes that nobody else could use](charged-for-unusable-nodes.md)
- [A failed listing dropped a tokenizer's chat templates](chat-template-listing.md)
- [Most fault tests accepted unavailability, and none observed samples](checker-derives-samples.md)
- [The checker accepted failed final reads, and joined separate timeouts](checker-misjudges-availability.md)
- [The check of two lost hosts never saw a lost step](checker-skips-lost-steps.md)
- [A `chmod` hid a replaced tokenizer](chmod-hides-replaced-tokenizer.md)
- [A `chmod` hides a replaced tokenizer once the old project is deleted](chmod-hides-replacement-of-deleted-project.md)
- [`Client` raised built-in errors for an invalid token or `ca_file`](client-raises-builtin-errors.md)
- [A cloned controller could take over twice](clone-takes-over-twice.md)
- [Commands were acknowledged without copies while the nodes were away](command-acknowledged-without-copies.md)
- [A commit dropped a deferred pin with its own digest](commit-drops-deferred-pin.md)
- [The compaction of a redo log deleted both copies of a chunk](compaction-deletes-only-snapshot.md)
- [The compaction of a redo log enlarged the store](compaction-fills-disk.md)
- [The compaction stopped between writing snapshots and deleting their logs](compaction-stops-before-deletion.md)
- [Compaction logged missing files on a healthy node](compaction-warns-of-obsolete-files.md)
- [The comparison of etcd's members took gigabytes of a controller's memory](comparison-of-members-takes-gigabytes.md)
- [An uplink's rate, and a congestion that most nodes measured, never expired](congested-rates-never-expire.md)
- [Containers with their own boot id counted as separate hosts](containers-hide-their-machine.md)
- [After the loss of a node, copies filled the disks for good](copies-block-recovery.md)
- [Second copies filled a small disk](copies-overfill-small-disks.md)
- [Copies reserved no space for another, paused job](copies-reserve-no-space-for-paused-job.md)
- [A copy without a reserve wrote until the disk was full](copy-fills-disk.md)
- [One corrupt index kept every earlier step](corrupt-index-blocks-deletion.md)
- [A corrupt metadata value was taken for an absent one](corrupt-value-read-as-absent.md)
- [An export credential outlived its token by up to an hour](credential-outlives-token.md)
- [Decisions alternate in a shared reservation on unequal nodes](decisions-alternate-on-unequal-nodes.md)
- [A delayed or repeated request undid a later one](delayed-requests.md)
- [No update worked after the backup that a job resumed from was deleted](deleted-backup-blocks-update.md)
- [The lost steps of a deleted job escaped a quarantine](deleted-branch-escapes-quarantine.md)
- [Deleted directories were created again only by a fence](deleted-node-directory.md)
- [The wait for a commit's deletions counted as disk time](deletion-barrier-counts-as-slow-disk.md)
- [Deletions stalled other jobs, and failed ones were forgotten](deletions-block-or-are-dropped.md)
- [A period of 403 responses hid a checkpoint's tokenizer](denial-hides-optional-files.md)
- [Flushed denormals change the gradient behind a tiny embedding row (open)](denormals-flushed.md)
- [Weights that descend from a wrong or suspect step exported as good](descendants-of-wrong-steps.md)
- [A differing copy of a large corpus trained without a message](differing-corpus-copy.md)
- [A directory with a job's name hid the job](directory-hides-job-id.md)
- [`false` did not disable a feature that the family always has](disabling-key-ignored.md)
- [A discarded chunk excluded its segment from the compaction](discarded-chunk-blocks-compaction.md)
- [A node stayed out of service after the fault of its disk had ended](disk-faults-outlast-their-cause.md)
- [A diverged holder deleted the rows before the branch point](diverged-holder-deletes-shared-rows.md)
- [One diverged etcd member was believed](diverged-member-believed.md)
- [A diverged history's pending backups cleared missing ones](diverged-pins-clear-missing-backups.md)
- [A diverged history's row replaces a missing one](diverged-row-replaces-missing-row.md)
- [`doctor` counted standbys that could not reach etcd](doctor-counts-isolated-standby.md)
- [`doctor` printed nothing while an older controller was active](doctor-fails-on-older-controller.md)
- [`doctor` called the metadata intact while a member was corrupt](doctor-misses-corrupt-member.md)
- [`doctor` skipped its checks while a job was unconfirmed](doctor-with-unconfirmed-job.md)
- [After a restore, `drain --wait` released the last copies of a step](drain-after-restore-releases-last-copy.md)
- [A `drain` during a restore was undone](drain-during-restore-undone.md)
- [`drain --wait` never ended if the node's partner had a full disk](drain-hangs-beside-full-disk.md)
- [A drain does not wait for copies of the usage figures](drain-ignores-usage-copies.md)
- [`drain --wait` released a node with the only copy](drain-releases-last-copy.md)
- [A drain released the only copies of a tokenizer](drain-releases-tokenizer-copies.md)
- [`drain --wait` relied on a deletion that a failover could undo](drain-relies-on-unconfirmed-deletion.md)
- [A job wrote to a drained node while it avoided a slow disk](drain-waits-for-avoided-disk.md)
- [A drained holder deletes the only copies of history rows when it returns](drained-holder-deletes-missing-rows.md)
- [A duplicate of an old `cancel` accepted an unconfirmed step](duplicate-cancel-accepts-step.md)
- [An earlier release's plan was reused after it had exceeded the memory](earlier-plan-exceeds-memory-again.md)
- [A stored job accepted an edited corpus](edited-corpus-accepted.md)
- [A forgotten node with an empty disk counted as never having computed](empty-disk-clears-unchecked-steps.md)
- [A busy loop in a worker's set-up was never detected](endless-set-up.md)
- [An override that equalled the config missed the generation config](equal-override-misses-generation-config.md)
- [Two concurrent updates with the same result applied as one](equal-updates-lose-one-change.md)
- [A member with an old disk outvoted the current one](etcd-gate-trusts-running-member.md)
- [An etcd member ended without a log line (open)](etcd-member-ended-silently.md)
- [An outage of etcd made a job on dead hosts block all listings](etcd-outage-blocks-listings.md)
- [Running jobs and updates filled etcd, and then nothing worked](etcd-quota.md)
- [An exported tokenizer added another BOS or EOS in Transformers 4.57](export-bos-differs-in-4-57.md)
- [A rewritten tokenizer padded on the other side](export-changes-padding-side.md)
- [Exported configs that Transformers refused](export-config-does-not-load.md)
- [An export deleted files that appeared beside it, and changed the others' change times](export-deletes-new-files.md)
- [The export of a wide job ran out of file descriptors](export-exceeds-descriptor-limit.md)
- [`return_dict` and `output_attentions` broke an export](export-keeps-breaking-call-options.md)
- [An export had a tokenizer's settings but not its vocabulary](export-omits-vocabulary.md)
- [An export in `JOB_ID/step-N` counts as a private backup](export-path-counts-as-backup.md)
- [An export replaced the submitted pre-tokenizer](export-replaces-pre-tokenizer.md)
- [An exported tokenizer did not load, or gave other ids in Transformers 4.57](exported-tokenizer-class.md)
- [A job never used a returned node after its background planner had hung](failed-background-search-not-repeated.md)
- [A failed write of a manifest left its temporary file on the full disk](failed-write-leaves-partial-file.md)
- [The step of a failing backup filled the disks and stopped training](failing-backup-fills-disk.md)
- [A confirmed miscomputation was forgotten in a failover](failover-loses-quarantine.md)
- [A failover restarted a wide job's wait](failover-restarts-wait.md)
- [Failovers postponed the deletion of unused blocks](failovers-postpone-block-deletion.md)
- [A job of the first release listed steps that were never due as missing backups](false-missing-backups-after-update.md)
- [`queue` blamed other jobs for a job whose data was missing](false-reason-for-avoided-nodes.md)
- [A false or empty RoPE override trains another model](false-rope-override-is-misread.md)
- [The override that a refusal of a false RoPE table names is refused too](false-rope-table-hint-is-refused.md)
- [Files trained in another format than they had](files-read-in-wrong-format.md)
- [A repeated `train` ignored a finished job's new name](finished-train-keeps-name.md)
- [Four slow plans kept a recovery waiting](first-plans-block-repair.md)
- [A restored copy of a first-release controller's directory was served at once](first-release-directory-trusted.md)
- [A restored snapshot of the first release was served at once](first-release-snapshot-trusted.md)
- [A leftover of the first release blocked every backup of its job](first-release-staging-blocks-backups.md)
- [One flipped bit in an activation, token, rotary table or initial weight was committed](flips-in-resting-memory.md)
- [The forecast kept a light user's job urgent after its first commit](forecast-keeps-jobs-urgent.md)
- [Estimated starts were 20 to 30% early behind a job with validation](forecast-uses-last-step.md)
- [A node renamed another cluster's directory](foreign-directory-changed.md)
- [A node stayed foreign to its own cluster after another one had refused it](foreign-refusal-outlasts-its-cause.md)
- [A directory that was upgraded on a full disk kept its old version](full-disk-keeps-old-version.md)
- [A full disk deleted the only copy in its rack](full-disk-loses-second-rack.md)
- [Tokenizer blocks that a full disk had refused counted as copies](full-disk-loses-tokenizer-copies.md)
- [A controller on etcd did not start on a full disk](full-disk-stops-controller-start.md)
- [The override for a false RoPE table was refused for two Gemma configs](gemma-false-table-hint-is-refused.md)
- [Gemma's `rope_scaling.type` is applied, unlike in Transformers](gemma-rope-type-differs.md)
- [Gemma 3's checkpoints were refused for their tokenizer](gemma3-checkpoint-refused.md)
- [A GPT-2 export with another attention scale had other logits in 4.57](gpt2-export-differs-in-4-57.md)
- [A user exceeded the node quota during a handover](handover-exceeds-node-quota.md)
- [Heads beyond the kernels' limits crashed at step 1](head-limits-not-checked.md)
- [A restore lost history rows after the disks had been replaced](history-not-copied.md)
- [`tokenize` refused valid text and accepted maintenance pages](html-page-check-misjudges-responses.md)
- [An HTTP glob without `*` was not expanded](http-glob-needs-asterisk.md)
- [An HTTP glob omitted a directory whose listing links elsewhere](http-glob-omits-linked-directory.md)
- [The HTTP glob `part??` selected the file `part`](http-question-mark-selects-prefix.md)
- [A new file in the hub cache blocked a resume](hub-cache-addition-blocks-resume.md)
- [A job took its config and its weights from two revisions](hub-revisions-are-mixed.md)
- [A hub id gave the weights of stale shards](hub-stale-shards-preferred.md)
- [`tokenize` missed Transformers' corrections for hub ids](hub-tokenizer-gives-other-ids.md)
- [A sample of millions of tokens kept the planner busy](huge-sample-refused-slowly.md)
- [One huge time limit removed every estimated start](huge-time-limit-hides-estimates.md)
- [A disk whose writes hung served no reads](hung-disk-not-served.md)
- [A third user gains excess for a small node to which a reserved job cannot move](immovable-reserved-job-charges-third-user.md)
- [An export keeps an inactive `fix_mistral_regex`](inactive-regex-flag-is-exported.md)
- [A glob silently omitted files, or matched others than on a local disk](incomplete-globs.md)
- [An `index.html` hid a directory from an HTTP glob](index-page-hides-directory.md)
- [`Infinity` in a config's metadata blocked every resume](infinite-config-value.md)
- [`init_from` and `train` continued from a wrong step](init-from-ignores-verdict.md)
- [A hand-built job with `initial_state` repeated samples](initial-state-rewinds-order.md)
- [`init_from` trained on a corrupt safetensors file](invalid-safetensors-accepted.md)
- [Tokens, rotary tables and kept steps exceeded the planned memory](job-memory-not-planned.md)
- [A job kept returning to a node that reached none of its peers](job-returns-to-isolated-node.md)
- [The order of returning holders decided whether a pin survived](join-order-loses-later-pin.md)
- [A joining node's share of a disk counted as the disk's free space](join-reports-share-as-free-space.md)
- [`keep_latest` required disk for steps that a job never keeps](keep-latest-plans-unused-disk.md)
- [Adding a stored step to `keep_steps` did not keep it](keep-steps-ignores-stored-step.md)
- [A job's kept steps blocked its export](kept-steps-block-export.md)
- [`keep_every` filled the disk](kept-steps-fill-disk.md)
- [The key of a `--new-epoch` job was accepted without that option](key-ignores-new-epoch.md)
- [A killed export left neither the old model nor the new one](killed-export-destroys-earlier.md)
- [A controller that had been away served restored metadata](lagging-controller-trusts-rollback.md)
- [A large model's turns in a shared reservation cause a third user excess](large-model-in-reservation-charges-third-user.md)
- [A large specification disconnected every node](large-specification-disconnects-nodes.md)
- [A late copy of a released step stayed on the disk](late-copy-of-released-step-stays.md)
- [A `pin` that got only status 503 undid a later `unpin` after a restore](late-pin-undoes-unpin.md)
- [A late repair replaced the plan of running workers](late-repair-replaces-plan.md)
- [A later `backup_url` missed a returning pin](later-backup-url-misses-returning-pin.md)
- [A saved layer list hid overrides](layer-list-hides-override.md)
- [Five nodes with a memory leak failed a healthy job](leaking-nodes-fail-job.md)
- [A lifted quarantine made the descendants of later jobs suspect](lifted-quarantine-suspects-later-jobs.md)
- [Two symbolic links to an ancestor made `**` hang](link-cycles-hang-glob.md)
- [A quarantine that listed a job did not cover the steps that it adopted later](listed-quarantine-skips-adopted-steps.md)
- [A restore without manifests deleted steps of `keep_steps`](listed-steps-lost-without-manifest.md)
- [Listings lost jobs during a verification](listing-during-verify.md)
- [Listings kept an archived job's old copy count](listing-keeps-old-copy-count.md)
- [Local backups counted while the hosts with the mount were disconnected](local-backups-count-during-outage.md)
- [A log of history rows was counted as complete just before its deletion](log-counted-before-its-deletion.md)
- [`tokenize` accepted pages with a token in their URL or an unlisted first tag](login-page-passes-as-signed-download.md)
- [A kernel longer than the stall timeout restarted every step](long-kernel-restarts-every-step.md)
- [A longer lost history was adopted although it had diverged](longer-diverged-history-is-adopted.md)
- [Correct steps after a branch point stay suspect](lost-branch-suspects-correct-steps.md)
- [Returning holders replaced steps that had been trained again](lost-history-replaces-trained-steps.md)
- [`status` and `checkpoints` did not name a lost last step](lost-last-step-not-named.md)
- [A snapshot's diverged rows stayed under the current history's last step](lost-snapshot-keeps-diverged-rows.md)
- [A snapshot with other skipped steps moved the job aside on every node](lost-snapshot-moves-job-aside.md)
- [An empty `steps.jsonl` and a further shard blocked `train`](lost-step-log-blocks-resume.md)
- [An empty `steps.jsonl` let an edited tokenizer replace the submitted one](lost-step-log-replaces-tokenizer.md)
- [Descendants of steps that a restore had lost escaped a later quarantine](lost-steps-escape-later-quarantine.md)
- [Verified steps stayed suspect for descendants after a restore](lost-steps-stay-suspect.md)
- [A job of low priority took the large node from its user's job of high priority](low-priority-takes-large-node.md)
- [Above the storage quota, an update that freed space was refused](lowering-keep-latest-refused.md)
- [A maintenance message in plain text or JSON failed a job](maintenance-message-fails-job.md)
- [An empty `state.json` took its step off the list of missing backups](malformed-manifest-counts.md)
- [The first new host got a manifest of every job](manifests-on-first-new-host.md)
- [An etcd member that had missed a restore stopped the cluster](member-that-missed-a-restore.md)
- [A resume that merged sources and added a file crashed](merge-with-added-file-crashes.md)
- [A resume on merged or converted files repeated samples](merged-numpy-repeats-samples.md)
- [A resume that merged sources of two packings could not train](merged-sources-fail-job.md)
- [Messages after the handshake were not authenticated](messages-not-authenticated.md)
- [Admission accepted a `min_nodes` on which the job does not fit](min-nodes-not-checked-at-admission.md)
- [An update that mixes two reads can undo planning options](mixed-reads-undo-planning-update.md)
- [The warning of a missing mount named the healthy host](mount-warning-names-healthy-host.md)
- [A move overwrote a pending discard](move-overwrites-pending-discard.md)
- [A file that joined an unused source was trained again in epoch 0](move-to-unused-source-repeats.md)
- [A finished job kept the old location of its corpus](moved-corpus-not-stored.md)
- [A moved directory could not be verified or rebuilt](moved-directory-loses-origin.md)
- [An earlier release's job was refused after a move and a new shard](moved-older-job-refuses-new-shard.md)
- [A further shard blocked `train` under another path of the job file](moved-project-blocks-resume.md)
- [A new account was charged for a removed user's job](namesake-charged-for-old-job.md)
- [A removed namesake's job blocked `user remove`](namesake-job-blocks-user-removal.md)
- [A path through many backup directories took quadratic time](nested-backups-take-quadratic-time.md)
- [`--new-epoch` was ignored for a directory with steps](new-epoch-option-ignored.md)
- [A further shard made `train` refuse its own job](new-shard-blocks-resume.md)
- [A new `backup_url` made a first-release job's backups missing](new-url-makes-old-backups-missing.md)
- [A restore without manifests dropped pending backups silently](no-manifest-drops-pending-backups.md)
- [A cached hub model was refused without the hub](offline-hub-model-refused.md)
- [Replacing every disk lost the deletions before the last 256](old-deletions-lost-with-replaced-disks.md)
- [The page and the metrics showed old figures as current](old-figures-shown-as-current.md)
- [An update from the previous release's client dropped new fields](older-client-drops-fields.md)
- [A standby of the previous release took over migrated metadata](older-standby-takes-over.md)
- [OLMo 2 dropped a true gradient of leading padding](olmo2-padding-gradient.md)
- [One large gradient rounded those of all other parameters](one-gradient-scale.md)
- [One huge element rounded the rest of its parameter](one-scale-per-parameter.md)
- [Two submissions of one user kept everyone else's waiting](one-user-takes-all-planners.md)
- [Compression, mirrors and a maintenance page broke HTTP corpora](ordinary-http-servers-refused.md)
- [A resumed job loaded its parent's step by number](origin-digest-not-compared.md)
- [Resumed jobs of earlier releases had no origin digest, or another job's](origin-digest-of-earlier-releases.md)
- [A snapshot from before the upgrade revives a resumed job's pin](origin-digest-revives-pin.md)
- [The pin of `--resume-from` expired during a long scan](origin-pin-expires.md)
- [A submission with `origin` repeated the epoch's samples](origin-submission-rewinds-order.md)
- [A backup with another digest confirmed a local one](other-digest-confirms-backup.md)
- [Another history of a job counted as a copy](other-history-counts-as-copy.md)
- [A short outage of two nodes ended an automatic verification](outage-ends-automatic-verification.md)
- [With one of two hosts dead, no update of a job with a tokenizer applied](outage-refuses-update-with-tokenizer.md)
- [Outputs deleted or replaced files that were not theirs](outputs-replace-user-files.md)
- [An overdue job restarted its user's job of higher priority in a loop](overdue-job-restarts-higher-priority.md)
- [Jobs that had waited for two quanta preempted each other at every commit](overdue-jobs-preempt-each-other.md)
- [Overlapping reservations lent nodes that their users needed](overlapping-reservations-lend-needed-nodes.md)
- [An oversized stream replaced a stored block](oversized-block-replaces-block.md)
- [One job's value stopped the controller, or every job](oversized-values.md)
- [Packing deleted rows that returned at the same time](packing-deletes-returning-rows.md)
- [A deep model with biases failed at a sample that starts with padding](padding-fails-model-with-biases.md)
- [The page skipped 50 jobs, and mishandled odd input](page-loses-its-state.md)
- [Second copies stayed in one rack, or on a drained node](partners-never-improve.md)
- [`train` gave up during a healthy step](pause-timeout-ends-healthy-step.md)
- [After a failover, jobs showed as paused for lack of copies](paused-after-failover.md)
- [A paused job cost another job its second rack](paused-job-costs-second-rack.md)
- [A paused job's step stays in one rack](paused-job-stays-in-one-rack.md)
- [A past phase silently overrode a changed weight](phase-hides-changed-key.md)
- [Many phases of many sources exceeded the planned memory](phases-exceed-planned-memory.md)
- [A `--plan` that did not fit was silently changed](plan-file-rewritten.md)
- [A higher priority ended its user's quantum, and another user got the large node](priority-gives-large-node-to-other-user.md)
- [On equal nodes, a higher priority ends its user's quantum without starting](priority-gives-quantum-to-other-user.md)
- [A job that resumed from a private backup exported no tokenizer](private-backup-lost-tokenizer.md)
- [A backup in a bucket that only the cluster may read could not be resumed](private-url-backup-refused.md)
- [A quantum kept the large node from the same user's job of higher priority](quantum-keeps-large-node-from-priority.md)
- [A quarantine missed some deleted jobs, and suspected others wrongly](quarantine-and-deleted-jobs.md)
- [A quarantine missed the steps of archived and adopted jobs](quarantine-misses-steps.md)
- [A quarantined host counted as given up](quarantine-weakens-acknowledgement.md)
- [Another `--nodes` gave a quarantined core to another node](quarantined-cpus-move.md)
- [The queue blocked or failed jobs that fit](queue-ignores-node-sizes.md)
- [A queued `rebuild` lost the step that it was to start from](queued-rebuild-loses-origin.md)
- [Large specifications delayed takeovers, or made them fail](queued-specifications-delay-takeover.md)
- [A storage quota stopped jobs that had been admitted under it](quota-stops-admitted-jobs.md)
- [A read error during compression deleted a page of history rows](read-error-empties-compressed-page.md)
- [A backup's writer was not recognized after a reboot](rebooted-writer-not-recognized.md)
- [`rebuild` claimed steps that it had skipped](rebuild-claims-skipped-steps.md)
- [A `rebuild` replaced an earlier verdict](rebuild-replaces-verdict.md)
- [`rebuild` without a usable source left a finished job paused](rebuild-without-a-source.md)
- [A restore after `rebuild` duplicated a history row](rebuilt-step-duplicates-row.md)
- [A recomputation lost all its progress when two nodes restarted](recomputation-progress-discarded.md)
- [A local run's recorded origin was misclassified](recorded-origin-is-misclassified.md)
- [Nodes followed redirects out of the data roots](redirect-leaves-data-root.md)
- [A long redo log left no room for the recovery](redo-log-blocks-recovery.md)
- [Exporting the same weights again blocked a job that had them as `init_from`](reexport-blocks-child-resume.md)
- [`reference` exports no tokenizer if its source moves](reference-loses-moved-tokenizer.md)
- [`reference` loses a tokenizer that moves while the data is hashed](reference-loses-tokenizer-during-resolution.md)
- [`reference` left files of two runs](reference-mixes-outputs.md)
- [A refined step's digest depended on the plan](refinement-depends-on-micro-batch.md)
- [A refinement failed a step that was finite](refinement-fails-finite-step.md)
- [A refusal showed every user the password in a data root](refusal-shows-root-password.md)
- [A refused `rebuild` accepted an unconfirmed step](refused-rebuild-accepts-step.md)
- [A refused redirect put workers into an endless loop](refused-redirect-hangs-worker.md)
- [A delayed attempt of a refused update or submission applied later](refused-request-applies-later.md)
- [With an idle node's disk full, a failed `user token` took effect](refused-token-is-replaced.md)
- [A refused update caused a false conflict](refused-update-replaces-etag.md)
- [Commands on the registry were acknowledged without a copy during a restore](registry-command-acknowledged-without-copy.md)
- [A node's registry could count as durable before it was](registry-copy-not-synced-at-start.md)
- [A change of packing hid a moved file, or reported an unmoved one](repacking-misjudges-moved-files.md)
- [A job paused after a loss although a plan fitted the survivors](repair-misses-fitting-plan.md)
- [A repaired `--plan` job stored a longer redo log than was admitted](repaired-plan-exceeds-admitted-log.md)
- [A repeated export changed a resumed child's RoPE](repeated-export-changes-resumed-rope.md)
- [A repeated `submit --wait --output` kept another job's tokenizer](repeated-output-keeps-old-tokenizer.md)
- [A repeated restore mixed two histories](repeated-restore-mixes-histories.md)
- [A repeated `submit --resume-from` was refused after the upgrade](repeated-resume-refused-after-upgrade.md)
- [A repeated submission adopted lost steps, but kept its own origin digest](repeated-submission-origin-digest.md)
- [A repeated submission was refused after the upgrade](repeated-submission-refused-after-upgrade.md)
- [A repeated submission refuses a tokenizer that the first release accepted](repeated-submission-refuses-tokenizer.md)
- [A repeated `submit --wait --output` was refused once a job started from its model](repeated-submit-refused-by-child.md)
- [A repeated unpin of an export's pin got status 503](repeated-unpin-refused.md)
- [A replaced `init_from` gave the old config with the new weights](replaced-checkpoint-mixes-config.md)
- [A `train` whose directory was moved wrote into the next run's directory](replaced-directory-gets-old-job.md)
- [Descendants of a replaced history escaped a quarantine](replaced-history-escapes-quarantine.md)
- [Keys that a resume or a first phase replaces get no warning](replaced-keys-lack-warning.md)
- [A job of the first release exported whatever tokenizer was at its source path](replaced-tokenizer-exported.md)
- [A plan with an idle replica won a near-tie](replica-without-micro-batch-wins-tie.md)
- [A job that needed all large nodes waited for every later job](required-nodes-starve-wide-job.md)
- [A chain of reservations lends a node that its users need](reservation-chain-lends-needed-nodes.md)
- [A reservation did nothing for a job that was larger than it](reservation-ignored-for-larger-job.md)
- [A reservation costs its own user turns](reservation-reduces-own-turns.md)
- [A reservation let a small job block its user's large job for ever](reservation-starves-large-job.md)
- [A job that exceeded its reservation starved a job that needed the large node](reservation-starves-large-model.md)
- [A user is charged for nodes that a reservation's waiting job cannot use yet](reservation-turns-charge-other-users.md)
- [A small reserved job takes the large node, and another user's job starves](reserved-job-takes-large-node.md)
- [Turns on the large nodes of a shared reservation ended before their quantum](reserved-large-nodes-ignore-quantum.md)
- [`verify` removed a user's pin](reserved-pin-names.md)
- [A paused job kept one copy, to reserve space for a step that could not run](reserved-space-blocks-second-copy.md)
- [A restart on a full disk made the node small](restart-on-full-disk-shrinks-capacity.md)
- [A restore stepped back over a step without samples](restore-drops-empty-step.md)
- [A second restore went unnoticed, and a late controller reported a finished one again](restore-epochs.md)
- [A restore erased the verdict on a job that no store could report](restore-erases-verdict.md)
- [A restore gave a lasting pin its earlier lifetime](restore-expires-lasting-pin.md)
- [A restore forgot the time of adopted steps](restore-forgets-used-time.md)
- [A restore lost queued jobs, commands, history rows and deletions](restore-loses-acknowledged-data.md)
- [A restore lost the usage since the snapshot](restore-loses-usage.md)
- [A restore paused a `--plan` job that had lost a node](restore-pauses-given-plan.md)
- [A refusal asked for nodes to join that had joined](restore-refusal-names-joined-nodes.md)
- [A restore started an ended `verify` again](restore-restarts-verify.md)
- [A restore of the metadata let a delayed request apply](restore-revives-delayed-request.md)
- [The simulation's restores missed the bugs of restores](restore-simulation.md)
- [A restore undid commands and verdicts, and deleted kept steps](restore-undoes-commands.md)
- [A restore undid the `resume` or `pause` of a rebuild](restore-undoes-resume-of-rebuild.md)
- [A restore failed a job again that had been resumed over its suspect steps](restore-undoes-resume-over-suspect-steps.md)
- [After a restore the visible step went back, and revoked tokens worked again](restore-wait-ends-early.md)
- [A restore in a cluster without nodes lost an uploaded tokenizer](restore-without-nodes-loses-tokenizer.md)
- [An export's pin returned from a snapshot without its step](restored-export-pin-has-no-copy.md)
- [A repeated submission adopted the wrong steps of a lost job](resubmission-adopts-wrong-steps.md)
- [A resubmission cleared the suspicion of a lost job's export](resubmission-clears-suspicion.md)
- [`resume` bypassed the quotas](resume-bypasses-quotas.md)
- [A resume with another override changes a stored null](resume-changes-null-rope-factor.md)
- [`resume` during a `verify` did not renew the time limit](resume-during-verify-keeps-time-limit.md)
- [`train --resume-from` was refused for ever after an early interruption](resume-from-never-restarts.md)
- [A repeated `submit --resume-from` was refused](resume-from-retry-refused.md)
- [A resume ignored an added RoPE key](resume-ignores-rope-edit.md)
- [A resume took null and an absent key for the same value](resume-misses-null-key.md)
- [A resume was acknowledged without storing its new tokenizer](resume-omits-new-tokenizer.md)
- [A resume was refused for an `init_from` that no node reads](resume-refused-for-unused-init-from.md)
- [A resume trained samples twice in one epoch](resume-repeats-samples.md)
- [A resumed job started before its copies were reported](resume-starts-before-copies-are-reported.md)
- [A resumed job could not be rebuilt once its parent had trained on](resumed-job-cannot-be-rebuilt.md)
- [Steps that returned after a restore escaped a quarantine](returned-steps-escape-quarantine.md)
- [A returning command replaced a later end of the job](returning-command-replaces-end.md)
- [A returning holder's correct pin was lost](returning-holder-loses-correct-pin.md)
- [Returning holders repeated an unpinned backup](returning-holders-repeat-unpinned-backup.md)
- [A returning node deleted the only copies of history rows](returning-node-deletes-missing-rows.md)
- [Returning steps lost their missing backups](returning-steps-lose-missing-backups.md)
- [Returning steps undo a later update of `skip_steps`](returning-steps-undo-skip.md)
- [An update that returned after a restore started no backup](returning-update-without-effects.md)
- [A rewritten export accepts rounded Unigram scores](rewritten-unigram-score-is-rounded.md)
- [Other spellings of a key did not follow an override](rope-alias-override-refused.md)
- [A refusal of rounded scores leaves an old job's tokenizer unconverted](rounded-score-refusal-skips-conversion.md)
- [A killed backup left a multipart upload in S3](s3-backup-leaves-uploads.md)
- [`web//*.bin` in a bucket selected `web/*.bin`](s3-double-slash-pattern.md)
- [`web//*.bin` in a bucket also selected `web///*.bin`](s3-glob-merges-slashes.md)
- [An S3 glob omitted keys with an empty segment](s3-glob-omits-empty-segment.md)
- [Another cluster's directory was adopted if the secret was the same](same-secret-directory-adopted.md)
- [A run on 1,000 emulated nodes did not end](scale-benchmark-never-ends.md)
- [The search lost to a baseline, or refused a job that one fits](search-loses-to-baseline.md)
- [The search misses the optimum with a redo log on a slow network (open)](search-misses-optimum-with-log.md)
- [A second change of `sequence_length` left "nothing to train"](second-length-change-refused.md)
- [A second `rebuild` was acknowledged and ignored](second-rebuild-ignored.md)
- [A second restore rejected the steps that a job had adopted](second-restore-rejects-adopted-steps.md)
- [A child of an adopted step stayed suspect after a second restore](second-restore-suspects-child.md)
- [Commands trusted any `cluster.json`](shared-directory-cluster.md)
- [A shared system prompt made a resume refuse new documents](shared-prompt-refuses-resume.md)
- [A shared reservation charged for nodes that were too small for the other user](shared-reservation-charges-small-nodes.md)
- [Users of a shared reservation gained excess while no job waited](shared-reservation-false-excess.md)
- [Users who shared a reservation got no turns](shared-reservation-gives-no-turns.md)
- [While disk was short, an unconfirmed backup displaced all later ones](short-disk-keeps-unconfirmed-backup.md)
- [A resume on a shuffled corpus repeated samples](shuffled-corpus-repeats-samples.md)
- [A resume on shuffled DNA repeated samples](shuffled-dna-repeats-samples.md)
- [A resume on shuffled short documents repeated samples](shuffled-short-documents.md)
- [The fault simulator did not check the removal of a foreign job](simulator-skips-foreign-removals.md)
- [The smallest node count was confirmed only at powers of two](sizing-trusts-estimate-between-counts.md)
- [`submit` accepted a job that then failed with "does not fit"](sizing-trusts-estimate.md)
- [A failed job stayed failed if it gained `skip_steps` during `verify`](skip-steps-during-verify.md)
- [Backups that the first release had skipped were not reported as missing](skipped-backups-not-reported.md)
- [A transfer longer than the stall timeout restarted every step](slow-activation-restarts-every-step.md)
- [The check of many steps failed a healthy backup](slow-check-fails-backup.md)
- [A slow disk was never avoided, and a congested link's rate never expired](slow-disk-and-old-link-rates.md)
- [A job with one or two workers stayed on a slow disk](slow-disk-with-few-workers.md)
- [A slow etcd member was never abandoned](slow-etcd-member-kept.md)
- [Slow disks kept a restored cluster unavailable](slow-manifests-delay-restore.md)
- [A slow etcd member was called corrupt](slow-member-called-corrupt.md)
- [Slow reads on a partner stopped a job with a redo log](slow-replay-never-commits.md)
- [Small gradients were rounded to zero](small-gradients-rounded.md)
- [A job on a small node costs its user the turns on the large node](small-job-keeps-user-from-large-node.md)
- [SQLite's WAL mode on a network file system: no bug](sqlite-wal-on-network-file-systems.md)
- [`generation_config.json` kept the old EOS](stale-generation-token-ids.md)
- [Lost steps escaped a quarantine if a stale holder had confirmed the restored step](stale-holder-hides-lost-steps.md)
- [A stale inventory hid a corrupt chunk](stale-inventory.md)
- [A stale etcd majority showed an older step if the holders were late](stale-majority-with-late-nodes.md)
- [Stale planning options undid another caller's update](stale-planning-undoes-update.md)
- [A lowered node quota blocked a job that fitted on newer nodes](stale-sizing-exceeds-node-quota.md)
- [A kill left an earlier command's `summary.json`](stale-summary-after-kill.md)
- [A stale update got the ETag of a later read](stale-update-gets-newer-etag.md)
- [A returning holder deleted a log that it had not read](stalled-holder-deletes-unread-rows.md)
- [`steps.jsonl` and `job.json` were never compared with the job](step-log-keeps-other-history.md)
- [`steps.jsonl` lacked steps after `recover --accept-loss`](step-log-lacks-sealed-steps.md)
- [A line of the step log took quadratic time in the number of phases](step-log-quadratic-in-phases.md)
- [A step was written before the previous commit had freed its space](step-written-before-deletion.md)
- [A store's handshake had no deadline](store-handshake-deadline.md)
- [Plans omitted the stores' memory for other jobs and for pins](store-memory-not-planned.md)
- [`submit --resume-from JOB_ID` refused the documented longer context](submit-refuses-rope-change.md)
- [A new controller did not wait for hosts that had just joined](successor-forgets-new-hosts.md)
- ["Jobs at risk" omitted jobs without a copy](summary-omits-lost-jobs.md)
- [Returning holders discarded a pin whose digest was right](superseded-holder-loses-right-pin.md)
- [A renamed corpus removed a first-release job's tokenizer from exports](switched-corpus-drops-tokenizer.md)
- [A running TensorBoard showed the replaced run](tensorboard-shows-replaced-run.md)
- [An update in another thread undid a concurrent update](threaded-update-has-no-precondition.md)
- [A tiny `epsilon` gave weights of 1e8](tiny-epsilon-explodes-weights.md)
- [`tokenize` hung after Ctrl-C or a killed process](tokenize-hangs-when-interrupted.md)
- [`tokenize` ignores the config's `transformers_version`](tokenize-ignores-config-version.md)
- [`tokenize` accepted some maintenance pages, and refused Markdown](tokenize-misjudges-html.md)
- [`tokenize` combined two versions of an input](tokenize-mixes-file-versions.md)
- [`tokenize` wrote a maintenance page in place of text files](tokenize-reads-maintenance-page.md)
- [`tokenize` wrote a linked file's documents twice](tokenize-repeats-linked-files.md)
- [`tokenize --output train` replaced the index of `train.bin`](tokenize-replaces-other-index.md)
- [A tokenizer that Transformers 5 had saved did not load in 4.57](tokenizer-export-fails-in-4-57.md)
- [`tokenize` differed from Transformers within long runs](tokens-depend-on-distant-text.md)
- [The copy of a tombstone outranked a later `resume`](tombstone-copy-outranks-resume.md)
- [`train` took any job of its cluster for its own](train-directory-has-no-job-id.md)
- [A repeated `train --resume-from JOB` ignored the verdict once JOB was deleted](train-ignores-verdict-of-deleted-job.md)
- [`train` named existing backups as missing](train-names-existing-backups.md)
- [A repeated `train --resume-from JOB` skipped the verdict without a valid token](train-without-token-skips-verdict.md)
- [A job trained on over suspect steps that it could not recompute](training-over-suspect-steps.md)
- [`submit` and `user token` took effect without giving their result](unacknowledged-command-loses-result.md)
- [A command that got only status 503 undid a later one after a restore](unacknowledged-command-undoes-later-one.md)
- [Uncharged backfill gives users unequal shares (open)](uncharged-backfill-gives-unequal-shares.md)
- [Responses came from an old term, from undurable state, or went to a revoked token](unconfirmed-reads.md)
- [A Unigram export has other ids in Transformers 4.57](unigram-export-differs-in-version-4.md)
- [A Unigram export loses its additional special tokens](unigram-export-loses-special-tokens.md)
- [The scores of a Unigram tokenizer are rounded](unigram-scores-are-rounded.md)
- [Peers without the secret could hold any number of a store's threads](unlimited-store-handshakes.md)
- [One user's credential could hold any number of a store's threads](unlimited-user-connections.md)
- [A host without the mount cleared the missing backups](unmounted-host-clears-missing-backups.md)
- [Two hosts without the mount confirmed each other's backup after a failover](unmounted-hosts-confirm-each-other.md)
- [An etcd member that missed a restore could not be replaced](unnamed-member-cannot-be-replaced.md)
- [One unreadable job stopped a node, and an unreadable record reset its generation](unreadable-job-directory.md)
- [A job that could not run made other users pay for their nodes](unrunnable-job-causes-excess.md)
- [A waiting job of higher priority left its user's jobs without a quantum](unrunnable-job-ends-quantum.md)
- [Replacing every disk lost the manifest of an archived job that never ran](unstarted-job-lost-with-replaced-disks.md)
- [A host that could neither find nor write a backup stopped all later ones](unwritable-host-blocks-backups.md)
- [An update replaced a stored tokenizer by a missing one](update-drops-stored-tokenizer.md)
- [A later update missed steps that returned with deferred pins](update-misses-deferred-steps.md)
- [After a restore, an `update` outranked a returning `pause` or `cancel`](update-outranks-returning-pause.md)
- [`update` paused a `--plan` job that had lost a node](update-pauses-given-plan.md)
- [An upgrade with two retired hosts blocked every job that had never run](upgrade-blocks-unstarted-jobs.md)
- [The upgrade copied none of the first release's deletions to the nodes](upgrade-copies-no-earlier-deletions.md)
- [After the upgrade, a repeated export blocked the job that starts from it](upgrade-reexport-blocks-child.md)
- [After the upgrade, a repeated export blocked a child by its RoPE keys](upgrade-reexport-changes-rope-keys.md)
- [An unedited output of the second release was refused](upgrade-refuses-repeated-output.md)
- [The guide's upgrade restarted a cancelled job](upgrade-resumes-cancelled-job.md)
- [A node left its controller while it uploaded a large specification](upload-silences-controller.md)
- [Every user could read the credentials in every job's URLs](url-credentials-readable.md)
- [Validation files trained, and training files did not](validation-files-trained.md)
- [A verdict removed a user's pin named `verified-N`](verdict-removes-users-pin.md)
- [Verdicts beyond 2,000 were forgotten](verdicts-were-bounded.md)
- [A cancelled job claimed its peak storage during `verify`](verified-job-claims-peak-storage.md)
- [`verify` claimed steps that it had skipped](verify-claims-skipped-steps.md)
- [`verify` exited with 0 for steps that it had not compared](verify-passes-unchecked-steps.md)
- [The guide's `wait_for_cluster` never ended on a warning](wait-for-cluster-never-ends.md)
- [A submission that waited during a restore lost its tokenizer](waiting-submission-loses-tokenizer.md)
- [A wiped etcd member started under its old identity](wiped-etcd-member-starts.md)
- [A wrong redo log counted as two copies](wrong-redo-log-counts-as-copies.md)
- [During a `verify`, a wrong step lost its warning](wrong-step-exported-during-verify.md)
- [After the clock was set back, a new log got no witnesses](new-log-below-promised-epoch.md)
- [A replica was set aside twice](replica-set-aside-twice.md)
- [A frozen controller woke in its restored term, and showed an old step](frozen-controller-in-restored-term.md)
- [A rank ran the pieces of one micro-batch out of order](pieces-out-of-order.md)
- [A lane was reused while an abandoned piece still had transfers](abandoned-piece-scratch.md)

## Bugs of the fourth release, 77115ddf, and of their fixes

Here, a K, W, H or R number is an entry of the list of known bugs of 77115ddf.

- [Commands were acknowledged with no witness, or with one of two](acknowledged-without-witnesses.md)
- [A sealed job that adopted its last step got no backup](adopted-step-gets-no-backup.md)
- [An archived job kept one copy when a node returned with as many, but other chunks](audit-compares-only-counts.md)
- [A job could fail at the moment when it stopped avoiding a node](avoidance-expires-between-clock-reads.md)
- [A backup took its node above the memory limit](backup-exceeds-memory.md)
- [A full-state export never stopped generating](backup-lacks-stop-token.md)
- [A test of bit flips failed now and then, because it flipped padding](bit-flip-test-hits-padding.md)
- [A controller that could not release writes kept its term](blocked-controller-keeps-term.md)
- [Query and key gradients that nearly cancel were rounding error in int8](cancelling-query-gradients.md)
- [A rerun or a resume silently trained without masks](changed-masks-ignored.md)
- [`tokenize --chat` trained the wrong tokens](chat-masks-train-wrong-tokens.md)
- [Some checkpoints trained on rounding errors](checkpoint-trains-on-rounding-errors.md)
- [A proxy's error ended the failover, and a mistyped address gave a traceback](client-stops-at-gateway-or-typo.md)
- [A closing token hid the end of a chat's turn](closing-token-ends-reply.md)
- [`doctor` and a second `export` downloaded every job's specification](commands-fetch-every-job.md)
- [A step committed after the report that one of its copies was lost](commit-after-lost-copy.md)
- [Every commit went to every node that the job had ever used](commit-goes-to-former-nodes.md)
- [A step that committed on two leaving nodes replaced the one that was handed over](commit-on-leaving-nodes-loses-step.md)
- [Compressed requests without a token froze the controller](compressed-body-stalls-controller.md)
- [One user's escape sequences reached other users' terminals](control-characters-in-messages.md)
- [The controller removed a user's pin named `recent-step-*`](controller-removes-user-pin.md)
- [The repair after a loss grew with the square of the stored steps](copy-reads-every-index.md)
- [A flipped bit in a backup's manifest changed the resumed job](corrupt-manifest-changes-samples.md)
- [One corrupt read failed a job, and a stale cache entry failed every new one](corrupt-read-fails-job.md)
- [A crash lost the events of stored changes](crash-loses-events-of-stored-changes.md)
- [A data server that did not answer blocked for 5 minutes](data-request-without-timeout.md)
- [A node of a server with two sockets was never restarted](dead-socket-node-stays-away.md)
- [The stores could not confirm the steps of a very deep model](deep-model-overflows-store-record.md)
- [The demo killed a node that its job had left out](demo-kills-unused-node.md)
- [A surplus copy was deleted after it had become the last one](discard-outlasts-keepers.md)
- [A source with a dot in its name could not be set by name](dotted-source-name-blocks-resume.md)
- [The estimate of attention scores misses those that training has aligned](estimate-misses-trained-scores.md)
- [`eval` read a job's files with other settings than the job](eval-differs-from-logged-loss.md)
- [`eval JOB_ID` evaluated a directory of that name](eval-prefers-directory.md)
- [`eval` gave two sources one mask setting](eval-shares-mask-between-sources.md)
- [Leaving out a slow node loaded its chunks from that node](eviction-loads-through-slow-node.md)
- [The counts of 4,096 experts exceeded the predicted memory](expert-counts-exceed-memory.md)
- [An export kept config values whose type Transformers refuses](export-keeps-refused-config-types.md)
- [An export lacked the stop token that its job had trained](export-misses-trained-stop-token.md)
- [An export overwrote a model that no export wrote](export-replaces-foreign-model.md)
- [Avoiding failed links gave up usable sides and directions](failed-link-sides-and-directions.md)
- [While a link was down, backups went to nodes that could not read the step](failed-link-starves-backups.md)
- [One failed start of a planner failed a running job](failed-planner-start-fails-job.md)
- [A cancelled job trained on after a failed `rebuild` was repeated](failed-rebuild-undoes-cancel.md)
- [A new job that could not start preempted another user's job at every attempt](failing-new-job-stays-urgent.md)
- [A failover ended every handover](failover-ends-handover.md)
- [A failover during a change of the witnesses waited for dead ones](failover-pins-proposed-witnesses.md)
- [Every failover restarted a backup from its first byte](failover-restarts-backup.md)
- [A failover that also lost a worker discarded the step](failover-with-lost-worker-discards-step.md)
- [The reason for a wait was often false](false-wait-reasons.md)
- [A failover with many paused jobs made the controller avoid healthy nodes](fence-backlog-avoids-nodes.md)
- [A job with a long list of files disconnected the nodes of the whole cluster](file-list-in-every-start.md)
- [One SIGTERM to each process of a host counted as two](group-forwards-second-sigterm.md)
- [The last holders left while the only other host was rebooting](handover-ends-during-reboot.md)
- [Each step's handover was planned as if no other copy existed](handover-ignores-other-copies.md)
- [A handover skipped the last host, and waited for a drained one](handover-skips-staying-hosts.md)
- [A kept `--set` with an index went to another source or phase](indexed-override-moves-to-other-row.md)
- [In int8, leading padding replaced the gradient of experts](int8-experts-mix-padding.md)
- [In int8, the grid was too coarse or saturated, without a message](int8-grid-does-not-fit-step.md)
- [In int8, padding replaced the gradient of a deep OLMo](int8-padding-replaces-gradient.md)
- [A job waits beside a node that it avoids (open)](job-waits-beside-avoided-node.md)
- [`keep_latest` released the only complete step](keep-latest-trusts-empty-survey.md)
- [Kept work expired after 30 s of planning](kept-work-expires-during-planning.md)
- [A large corpus with an id outside the vocabulary stopped its job in mid-run](large-corpus-accepts-unknown-ids.md)
- [Large attention scores or logits made the gradient noise](large-scores-give-noise.md)
- [Submitting a long list of files blocked the controller](large-submission-blocks-controller.md)
- [A witness with exactly one lost command was not reported](last-lost-command-not-reported.md)
- [A late error deleted a whole `tokenize` run](late-error-discards-tokenize-run.md)
- [A witness left on SIGTERM before its replacement was a witness](leaving-witness-not-replaced.md)
- [A store's questions about one step scanned all steps](ledger-scans-every-stored-step.md)
- [No chunk was copied while a job's workers loaded](load-blocks-copies.md)
- [A measurement that was taken under load stayed in a node's profile](loaded-measurement-outlives-load.md)
- [Pending backups of lost steps displaced every later backup](lost-pending-backups-block-later-ones.md)
- [A job on one machine paused after a loss, beside the lost node's share of the disk](lost-share-of-disk-stays-unused.md)
- [The second holder of many owners exceeded its memory](many-writers-exceed-memory.md)
- [Nodes exceeded their prediction after recoveries and after other jobs](memory-slack-hides-causes.md)
- [After an accepted loss, a new disk locked out all old nodes](new-disk-takes-cluster-id.md)
- [A job that fits on no side of a failed link keeps retrying (open)](no-side-of-a-failed-link-fits.md)
- [`node --count` hid the stores of its directory](node-count-hides-stores.md)
- [The timeout for a silent node never doubled](node-silence-never-doubles.md)
- [With a rack of one host, two lost hosts destroyed all kept steps](one-host-rack-shares-pairs.md)
- [One defective node could condemn a correct job, or confirm its own wrong steps](one-node-decides-verdict.md)
- [One node that could not read the backups made `rebuild` give up all of them](one-node-vetoes-backups.md)
- [One bad record could end every controller in turn](one-record-ends-every-controller.md)
- [Steps that the controller had chosen to keep stopped jobs (open in part)](optional-steps-take-next-step-space.md)
- [A job without an origin digest started from weights that were trained later](origin-trained-again-without-digest.md)
- [A node that the other workers outvoted was only avoided, and its wrong steps were never verified](outvoted-node-not-quarantined.md)
- [The web page, `status` and the events disagreed or misled](page-misreports.md)
- [`tokenize` took a plain-text maintenance page for the file](plain-text-maintenance-page.md)
- [A job with a plan file never left out a node that it avoided](plan-file-keeps-avoided-node.md)
- [A plan file gave a large node's role to a small one](plan-roles-swap-unequal-nodes.md)
- [The polls of 480 nodes saturated the controllers](polling-nodes-starve-takeover.md)
- [A rebuild ended, and lost its progress, while its holders rebooted](power-loss-abandons-rebuild.md)
- [A template that requires a system message refused every chat](probe-chat-refuses-valid-records.md)
- [A link that dropped only large packets stopped a job](probe-misses-wrong-mtu.md)
- [After a quarantine, a resumed job left suspect steps unverified although a backup preceded them](quarantine-ignores-backups.md)
- [A failed link between two racks stopped a job for as long as it was down](rack-link-stalls-job.md)
- [Users who were added again after a restore had lost their jobs](readded-user-loses-jobs.md)
- [A reader of a shared job could use up its owner's pins and quota](reader-uses-up-pins.md)
- [A reboot made one witness count as two hosts](reboot-counts-witness-twice.md)
- [`rebuild` of an ended job ignored the backup of the lost step itself](rebuild-ignores-backup-of-lost-step.md)
- [`rebuild` made a cancelled job train again](rebuild-revives-cancelled-job.md)
- [`rebuild` and `verify` ignored usable backups](recomputation-ignores-backups.md)
- [`reference` could not reproduce a job of the fourth release](reference-differs-from-stored-job.md)
- [Open: two limits of replacing a model](reference-killed-while-publishing.md)
- [`reference` replaced a cluster's results of another job](reference-replaces-cluster-results.md)
- [`reference` replaced the results of an earlier release's job](reference-replaces-earlier-arithmetic.md)
- [A refused `export --tokenizer` had already replaced the stored tokenizer](refused-export-replaces-tokenizer.md)
- [A refused fork or thread ended a node, and an exception ended its background threads](refused-fork-ends-node.md)
- [One write that etcd refused stopped the cluster for good](refused-write-blocks-log.md)
- [A bfloat16 job got no regular pipeline](regular-pipelines-in-bfloat16.md)
- [A new server with a removed node's name got no work](removed-name-stays-drained.md)
- [One matrix makes int8 repeat a whole step (open)](repeated-int8-steps.md)
- [A repeated idempotency key accepted another `[plan]`](repeated-key-ignores-plan.md)
- [A restart let one holder's chain exceed the snapshot interval](restart-extends-the-longer-chain.md)
- [A resume lost the precision and batch size that a program had set](resume-drops-client-training-settings.md)
- [A resume dropped settings that no `--set` record had](resume-drops-unrecorded-settings.md)
- [A resume changed the batch size of a begun phase without a report](resume-hides-batch-size-of-begun-phase.md)
- [A resume into bf16 stopped if the initial weights were gone](resume-loses-float32-operators.md)
- [A resume trained a copy of a begun file in the same epoch](resume-trains-copied-file.md)
- [A job that kept retrying never regained its second copy](retry-discards-copy.md)
- [A rollback of the store during a restore lost pages](rollback-during-restore.md)
- [An owner's weights overlapped in a bfloat16 job with experts](rounded-shard-overlaps-state.md)
- [The latency of S3 made an intact backup unusable](s3-latency-hides-backup.md)
- [`--search-seconds` did not bound the search](search-exceeds-its-seconds.md)
- [The search could not give an idle node a part of a stage](search-misses-idle-node.md)
- [One user's four searches blocked everyone's submissions and first plans](searches-block-submissions.md)
- [A second slow node restarted a job after every step](second-slow-node-restarts-every-step.md)
- [Short documents in a large corpus took more memory than predicted](short-documents-exceed-memory.md)
- [A command ignored a SIGTERM or Ctrl-C that arrived during an import](signal-lost-in-import.md)
- [SIGTERM hung a starting node, or gave status 130](signal-to-starting-node.md)
- [A signed URL lost its loss mask and its index](signed-url-drops-mask.md)
- [Skipped steps advanced AdamW's bias correction](skipped-steps-advance-bias-correction.md)
- [A controller's slow clock hid suspect steps](slow-clock-hides-suspect-steps.md)
- [One slow disk, under etcd's leader, stopped all commits](slow-etcd-leader.md)
- [One slow part of a node stalled every step](slow-part-stalls-every-step.md)
- [One slow source made a job leave out healthy nodes](slow-source-evicts-healthy-nodes.md)
- [A handover copied only to one slow disk](slow-target-outlasts-handover.md)
- [A slow read of a URL restarted every step](slow-url-read-restarts-step.md)
- [Requests reached a slow witness faster than its disk served them](slow-witness-backlog.md)
- [Under Slurm, a lost task lost the kept steps, and the committed step was saved last](slurm-crash-loses-kept-step.md)
- [A finished Slurm job ran into the time limit without a model or a requeue](slurm-finished-job-ignores-limit.md)
- [A `verify DIR` between two allocations ended the requeues](slurm-long-verify-ends-requeues.md)
- [`rebuild` and `verify` ignored the saves of a moved Slurm directory](slurm-moved-directory-ignores-saves.md)
- [The save of a rebuild's progress overtook the steps of `keep_steps`](slurm-progress-save-overtakes-kept-steps.md)
- [Under Slurm, a restart deleted the saves of earlier kept steps](slurm-pruning-deletes-kept-save.md)
- [Under Slurm, a verification longer than an allocation never ended](slurm-quarantine-ends-job.md)
- [Under Slurm, every requeue renewed the time limit](slurm-requeue-renews-time-limit.md)
- [`--resume-from` took the save of a step that its directory knew to be wrong](slurm-resume-takes-wrong-save.md)
- [`verify DIR` was refused while the job ran under Slurm](slurm-verify-refuses-running-job.md)
- [A small disk got a large owner's second copies](small-disk-gets-large-share.md)
- [Small jobs all sent their second copies to one node](small-jobs-share-one-partner.md)
- [A small idle node hid the one that could replace a slow worker](small-spare-hides-like-node.md)
- [All speeds of a job drifted down if it used only part of the cluster](speeds-drift-on-part-of-cluster.md)
- [A spike that recurred after a rollback was not reported](spike-after-rollback-not-reported.md)
- [The rollback of a loss spike offered the diverged weights](spike-rollback-keeps-diverged-step.md)
- [`update_job` wrote a stale value after a second read](stale-update-after-second-read.md)
- [Stale witnesses that answered first moved the visible step back](stale-witnesses-answer-first.md)
- [`verify` waited four minutes for a backup whose reads stalled](stalled-backup-blocks-verify.md)
- [The first submission after a restart waited for every list of files](submission-waits-for-all-file-lists.md)
- [A successor started from an old kept step while the last step's holders were joining](successor-ignores-late-holders.md)
- [The successor of a sealed job was not shared with its readers](successor-loses-shares.md)
- [A successor trained on from a step that `verify` had proved wrong](successor-trains-on-wrong-step.md)
- [The 101st waiting job that resumed from one step was refused](sweep-from-one-step-refused.md)
- [Chats in Parquet and Arrow files gave other tokens than in JSON Lines](table-chats-differ-from-json-lines.md)
- [A step's totals exceeded a message's header](totals-exceed-header.md)
- [The files of `init` and the guide assumed one node on a server](two-socket-servers.md)
- [Without a quorum, a job that had no reachable copy was shown as safe](uncounted-job-shown-as-safe.md)
- [A backup with an unreadable `state.json` counted as existing](unreadable-manifest-clears-missing-backup.md)
- [No command gave a job's files a new location](update-refuses-new-location.md)
- [Two updates claimed the same free space](updates-claim-same-space.md)
- [After the upgrade, a job near its memory limit paused at the first lost node](upgraded-job-no-longer-fits.md)
- [A job of all nodes ran a third of the time beside a job of one required node](wide-job-charged-for-unusable-nodes.md)
- [A witness set that could not be released stopped the cluster for good](witness-set-without-quorum.md)
- [A wait for witnesses used up a job's time limit](witness-wait-spends-time-limit.md)
- [A controller's SQLite file and its log showed signed URLs to every Unix user](world-readable-metadata.md)
- [An xz file with stream padding was called corrupt](xz-padding-called-corrupt.md)
- [A large Zstandard window was reported as corruption](zstandard-window-called-corrupt.md)
