"""Removes one rule of the metadata log at a time, by patching the product."""

from msgspec.structs import replace

from soapstone.controller.log import machine, quorum, takeover
from soapstone.controller.log.machine import MetadataLog
from soapstone.controller.log.stored_log import HEAD_KEY, StoredLog
from soapstone.controller.log.takeover import Takeover
from soapstone.controller.verdicts.lost_steps import LostSteps
from soapstone.protocol import witness
from soapstone.storage import replica


def remove_store_condition(monkeypatch):
    """Make transactions unconditional on the position in the metadata store."""
    get_conditions = StoredLog.get_conditions

    def get_term_condition(stored):
        return {key: value for key, value in get_conditions(stored).items() if key != HEAD_KEY}

    monkeypatch.setattr(StoredLog, "get_conditions", get_term_condition)


def remove_gap_check(monkeypatch):
    """Make a witness that has missed a transaction apply the next one."""
    is_contiguous = witness.is_contiguous

    def is_later(status, request):
        if request.is_copy or status.state is None:
            return is_contiguous(status, request)
        return request.state.position > status.state.position

    monkeypatch.setattr(witness, "is_contiguous", is_later)


def remove_second_copy(monkeypatch):
    """Make one witness of the newest set suffice for a release."""
    may_release = quorum.may_release

    def has_one_copy(state, replica_ids):
        sets = state.witness_sets
        is_on_one = len(sets) == 1 and quorum.count_answers(sets[0], replica_ids) > 0
        return is_on_one or may_release(state, replica_ids)

    monkeypatch.setattr(quorum, "may_release", has_one_copy)


def remove_fence(monkeypatch):
    """Make a witness accept epochs below the one that it has promised."""

    def ignore_promise(status, request):
        result = witness.decide_request(replace(status, promised_epoch=0), request)
        return result and replace(result, promised_epoch=max(status.promised_epoch, request.epoch))

    monkeypatch.setattr(replica, "decide_request", ignore_promise)


def remove_witness_epochs(monkeypatch):
    """Make a new epoch exceed only that of the metadata store."""
    find_highest_epoch = takeover.find_highest_epoch
    monkeypatch.setattr(takeover, "find_highest_epoch", lambda s, _: find_highest_epoch(s, []))


def remove_epoch_order(monkeypatch):
    """Order positions by their sequence alone."""

    def get_order(state):
        return state.position.timeline, state.position.sequence

    monkeypatch.setattr(quorum, "get_order", get_order)


def remove_store_candidate(monkeypatch):
    """Make the highest replica win a takeover, even if the metadata store is ahead of it."""
    monkeypatch.setattr(Takeover, "_get_store_position", lambda _: None)
    _ignore_own_copy(monkeypatch)


def remove_write_back(monkeypatch):
    """Make a new controller serve as soon as the metadata store has its first transaction."""
    release_transactions = MetadataLog._release_transactions

    def release_first(log):
        with monkeypatch.context() as patch:
            if not log.is_serving:
                patch.setattr(quorum, "may_release", lambda state, replica_ids: True)
            return release_transactions(log)

    monkeypatch.setattr(MetadataLog, "_release_transactions", release_first)


def remove_witness_evidence(monkeypatch):
    """Ignore a replica that is ahead of the metadata store as evidence of a rollback."""
    for module in (takeover, machine):
        monkeypatch.setattr(module, "is_ahead", lambda state, stored: stored is None)
    _ignore_own_copy(monkeypatch)


def remove_restore_quorum(monkeypatch):
    """Make the witnesses of an ordinary takeover suffice after a rollback."""
    monkeypatch.setattr(quorum, "may_restore", lambda state, fenced_ids: True)


def remove_replica_id(monkeypatch):
    """Let an empty disk vote for the replica that it has replaced."""
    has_quorum = Takeover._has_quorum

    def count_empty_disks(self, fenced_ids, retired_ids):
        empty_names = {name for name, peer in self._peers.items() if not peer.status.state}
        members = quorum.list_witnesses(self.best) if self.best else ()
        empty_ids = {item.replica_id for item in members if item.name in empty_names}
        return has_quorum(self, fenced_ids | empty_ids, retired_ids)

    monkeypatch.setattr(Takeover, "_has_quorum", count_empty_disks)


def remove_old_set_write(monkeypatch):
    """Store a change of the witness set only on the new set."""
    _use_newest_set(monkeypatch, "may_release")


def remove_old_set_read(monkeypatch):
    """Make a takeover during a change of the witness set need only the new set."""
    _use_newest_set(monkeypatch, "may_take_over")
    _use_newest_set(monkeypatch, "may_restore")


def remove_new_timeline(monkeypatch):
    """Make an override continue the old timeline and its jobs."""
    begin_timeline = Takeover._begin_timeline

    def keep_timeline(self, state, fenced):
        return replace(begin_timeline(self, state, fenced), position=state.position)

    monkeypatch.setattr(Takeover, "_begin_timeline", keep_timeline)


def remove_lost_step_suspicion(monkeypatch):
    """Trust a step of an earlier timeline that the metadata lacks."""
    monkeypatch.setattr(LostSteps, "_is_lost", lambda self, ancestor, cluster_id: False)


def _use_newest_set(monkeypatch, name):
    decide = getattr(quorum, name)

    def decide_by_newest_set(state, replica_ids):
        return decide(replace(state, witness_sets=state.witness_sets[-1:]), replica_ids)

    monkeypatch.setattr(quorum, name, decide_by_newest_set)


def _ignore_own_copy(monkeypatch):
    """Ignore the rollback mark of a copy into the store, which would hide the mutation."""
    record_evidence = Takeover._record_evidence

    def record_first_fault(self):
        record_evidence(self)
        if self._stored.head.fault != "partial":
            self.is_marked = self._stored.head.fault is not None

    monkeypatch.setattr(Takeover, "_record_evidence", record_first_fault)
    monkeypatch.setattr(Takeover, "is_rollback", property(lambda t: getattr(t, "is_marked", True)))


MUTANTS = {name: item for name, item in globals().items() if name.startswith("remove_")}
