from meshfl.admin.collection import rank_versions
from meshfl.protocol.records import Version


def test_the_versions_of_stopped_devices_do_not_displace_round_1_from_all_archives():
    versions = [Version("c1", n + 1, n, bytes([n]) * 32, b"") for n in range(1, 21)]
    served_hashes = {version.model_hash.hex() for version in versions[-8:]}
    selections = [rank_versions(versions, served_hashes, f"node-{n}")[:5] for n in range(10)]
    assert {selection[0].round for selection in selections} == {20}
    assert {v.round for selection in selections for v in selection} == {1, *range(13, 21)}
