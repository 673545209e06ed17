"""Usage returns from a node's copy of the registry, but only to the account that it belongs to."""

import pytest
from msgspec.structs import replace

from soapstone.protocol.registry import Account, Registry
from soapstone.protocol.registry_versions import merge_usages
from soapstone.protocol.usage import HALF_LIFE_SECONDS, Usage

ACCOUNTS = Registry(accounts={"ada": Account("0" * 64)}, account_ids={"ada": 1})
EARLIER = replace(ACCOUNTS, usages={"ada": Usage(8, 8), "bob": Usage(4, 4)}, charged_at=1.0)
LATER = replace(ACCOUNTS, usages={"ada": Usage(9, 5)}, charged_at=1.0 + HALF_LIFE_SECONDS)


@pytest.mark.parametrize(("own", "copy"), [(EARLIER, LATER), (LATER, EARLIER)])
def test_the_higher_totals_apply_at_the_later_time(own, copy):
    usages, charged_at = merge_usages(ACCOUNTS, own, copy)
    assert (usages["ada"], charged_at) == (Usage(9, 5), LATER.charged_at)
    assert (usages["bob"].total, usages["bob"].decayed) == (4, pytest.approx(2))


def test_a_new_account_gets_no_usage_of_a_removed_one_with_its_name():
    current = replace(LATER, account_ids={"ada": 2}, usages={"ada": Usage(1, 1)})
    assert merge_usages(current, current, LATER) is None
    assert merge_usages(current, LATER, current)[0] == current.usages
