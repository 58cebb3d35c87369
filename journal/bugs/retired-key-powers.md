# A retired key's item stated its own validity

**Found by** a review of the rotation, and shown on the functions. Each case needs the old key and a peer's valid key.

| Power | Cause | Fix |
|---|---|---|
| A body for a device that was never enrolled gave a node a peer and a link | A body could cite any change of the old key | That change must be an `EnrollmentRange` with the body's index and node |
| Any peer could alter the links of an enrolled device | Every holder could pass on an old body | After the retirement, only the enrolled node itself or the node's own files supply it |
| After a second rotation, the first key signed weather up to the second retirement | The history kept only the newest bound | It keeps each retirement, and learns missed ones from the chain of changes |
| Before the retirement, the old key could announce the publication 2^53 - 1, which ends all weather | Nothing bounded it yet | From the introduction on, the node's clock does |

**Rejected.** Signing the bound with the introduction. An interrupted rotation leaves regions in which the old key still publishes, later than the
bound of another region, whose nodes would then close the links that carry that weather.

**Cost.** After a rotation, a holder with a blank disk no longer regains the older bodies of other nodes. The enrolled node and its neighbors keep them. During
a rotation, a node whose clock is over an hour slow refuses the old key's newest weather.

**Left.** An enrolled node's own body and past weather; closing those needs the new key's signature on each.

**Test.** `tests/node/test_authorities.py`: `outside_its_enrollment`, `only_the_enrolled_node_vouches`, `a_second_rotation_does_not_extend` and `announces_no_future_weather`.
