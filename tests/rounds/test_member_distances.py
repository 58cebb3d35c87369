from meshfl.protocol.mesh_messages import Reply
from meshfl.rounds.member_distances import divide_quotas, merge_distances

# Child 1 is a long line, child 2 a large subtree with near members, and child 3 a leaf.
CHILDREN = {
    child: Reply(1, True, device_count, height, 0b1, ())
    for child, device_count, height in [(1, 100, 90), (2, 5000, 40), (3, 1, 0)]
}
MEMBER_COUNTS = {(1, 0): 3, (2, 0): 4, (3, 0): 1}
REPORTED = {1: {0: bytes([70, 80, 90])}, 2: {0: bytes([2, 3, 5, 255])}}


def test_a_quota_goes_to_the_nearest_members_whatever_the_size_of_their_subtree():
    assert divide_quotas({0: 4}, CHILDREN, MEMBER_COUNTS, REPORTED) == {0: {2: 3, 3: 1}}


def test_a_quota_above_the_known_members_is_not_divided():
    assert divide_quotas({0: 9}, CHILDREN, MEMBER_COUNTS, REPORTED) == {}


def test_a_relay_adds_one_hop_and_omits_former_children():
    children = {child: CHILDREN[child] for child in (2, 3)}
    assert merge_distances(children, MEMBER_COUNTS, REPORTED) == {0: bytes([1, 3, 4, 6, 255])}


def test_a_short_subtree_reports_nothing():
    assert merge_distances({3: CHILDREN[3]}, MEMBER_COUNTS, {}) is None
