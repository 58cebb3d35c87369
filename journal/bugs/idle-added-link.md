# A blank device never rejoined over an idle added link

**Found by.** An independent test of the field transport, with `blank_device_forgets_idle_added_link`. A leaf lost its disk
and its parent, and its only other link came from `link add`.

**Cause.** The leaf had lost the signed change with its disk. Its neighbor had heard it once, and an idle link never goes
down, so nobody tried that link again. Links to enrolled and moved nodes had the same fault.

**Fix.** A link from a signed change is tried after each round interval of silence.

**Cost.** One beacon and its acknowledgment per such link and round: about 0.35 kB, or 7 kB around an enrolled device with
20 neighbors (computed). Listing absent devices in each census would instead cost 20 handshakes per dead device and round.

**Test.** `test_a_link_from_a_signed_change_is_probed_while_it_is_idle` in `tests/mesh/test_contact.py`.
