"""Each test is named after a rule of assign_groups."""

from collections import Counter

import pytest
from protocol.protocol_fixtures import create_identity

from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.grouping import assign_groups

GROUP_COUNT, HOLDER_COUNT = 4, 8


def create_member(name, site="site-0", host=None):
    return Member(create_identity(name, site, host), None)


def create_members(count=64, site_count=1):
    return [create_member(f"worker-{i}", f"site-{i % site_count}") for i in range(count)]


def assign(groups, members, seed=0):
    return assign_groups(groups, members, set(members), GROUP_COUNT, HOLDER_COUNT, seed)


def count_sizes(groups, members):
    return sorted(Counter(groups[member.group_key] for member in members).values())


def test_the_first_draw_gives_groups_of_equal_size():
    members = create_members(66)
    assert count_sizes(assign({}, members), members) == [16, 16, 17, 17]


def test_the_draw_depends_on_the_seed_and_not_on_the_order_of_arrival():
    members = create_members()
    assert assign({}, members) == assign({}, members[::-1]) != assign({}, members, 1)


def test_groups_stay_within_a_site():
    members = create_members(site_count=2)
    groups = assign({}, members)
    assert len({(groups[m.group_key], m.identity.site) for m in members}) == GROUP_COUNT


def test_leaving_and_returning_is_no_redraw():
    members = create_members()
    groups = assign({}, members)
    coalition = [member for member in members if groups[member.group_key] == 0][:3]
    remaining = [member for member in members if member not in coalition]
    assert assign(assign(groups, remaining), members) == groups


def test_a_new_name_on_a_known_host_inherits_the_group_of_the_host():
    members = create_members()
    groups = assign({}, members)
    for index, previous in enumerate(members):
        successor = create_member("successor", host=previous.identity.host)
        result = assign(groups, [*members[:index], successor, *members[index + 1 :]])
        assert result[successor.group_key] == groups[previous.group_key]


def test_a_newcomer_joins_a_group_of_its_site_and_moves_nobody():
    members = create_members(site_count=2)
    groups, newcomer = assign({}, members), create_member("newcomer", "site-1")
    result = assign(groups, [*members, newcomer])
    assert result.pop(newcomer.group_key) in {groups[m.group_key] for m in members[1::2]}
    assert result == groups


def test_a_newcomer_joins_the_smallest_group():
    members = create_members()
    groups = assign({}, members)
    vacant_group = groups[members[0].group_key]
    newcomers = [create_member(f"newcomer-{index}") for index in range(200)]
    joined = [
        assign(groups, [*members[1:], newcomer])[newcomer.group_key] for newcomer in newcomers
    ]
    assert set(joined) == {vacant_group}


def test_groups_are_rebalanced_after_the_loss_of_a_site():
    members = create_members(site_count=2)
    groups, survivors = assign({}, members), members[::2]
    result = assign(groups, survivors)
    assert count_sizes(result, survivors) == [8] * GROUP_COUNT
    assert sum(result[key] != groups[key] for key in groups) == 16
    assert assign(result, survivors) == result


def test_a_fleet_with_just_enough_workers_fills_every_group():
    members = create_members(16)
    groups = assign({}, members)
    groups[next(key for key in groups if groups[key] == 0)] = 1
    assert count_sizes(assign(groups, members), members) == [4] * GROUP_COUNT


@pytest.mark.parametrize("arrival_size", [1, 7, 160])
def test_groups_return_to_a_site_that_is_replaced_by_new_machines(arrival_size):
    def assign_fleet(groups, members):
        return assign_groups(groups, members, set(members), 30, HOLDER_COUNT, 0)

    members = create_members(480, site_count=3)
    fleet = [member for member in members if member.identity.site != "site-0"]
    groups = assign_fleet(assign_fleet({}, members), fleet)
    replacements = [create_member(f"replacement-{index}") for index in range(160)]
    for start in range(0, len(replacements), arrival_size):
        fleet += replacements[start : start + arrival_size]
        groups = assign_fleet(groups, fleet)
        assert assign_fleet(groups, fleet) == groups
    sites = [Counter(m.identity.site for m in fleet if groups[m.group_key] == g) for g in range(30)]
    assert sum(counts.total() - max(counts.values()) for counts in sites) <= 24
    assert min(count_sizes(groups, fleet)) >= 13
