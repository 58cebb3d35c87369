from meshfl.consensus.seals import MAX_SEAL_COUNT, SealHolder


def test_a_holder_vouches_for_one_boot_per_seal():
    holder = SealHolder()
    assert not holder.verify_seal(7, boot_nonce=1)
    holder.register_seal(7)
    assert [holder.verify_seal(7, boot_nonce) for boot_nonce in (2, 3, 2)] == [True, False, True]


def test_an_unused_voucher_passes_to_one_later_boot():
    holder = SealHolder()
    holder.register_seal(7)
    requests = (1, ()), (2, (1,)), (3, (1,)), (1, ()), (4, (1, 2))
    assert [holder.verify_seal(7, *request) for request in requests] == [
        True,
        True,
        False,
        False,
        True,
    ]


def test_a_holder_forgets_the_oldest_seal():
    holder = SealHolder()
    for nonce in range(MAX_SEAL_COUNT + 1):
        holder.register_seal(nonce)
    assert [holder.verify_seal(nonce, boot_nonce=1) for nonce in (0, 1)] == [False, True]
