# A listing of versions across a border failed, or blocked the gateway

**Found by** an independent test of the limits, on real processes.

**Cause.** The client requested a node's whole chain in one response. From 3,200 versions on, it exceeded the 1 MiB that may cross a border. On
`dtls`, a smaller one took a token per datagram from the bucket that all queries share, so the gateway answered none for minutes.

**Fix.** `NodeClient.list_versions` requests pages of 128 rows whenever its request crosses a border.

**Cost.** On `dtls`, each page waits for the tokens of the previous one, so a long listing takes as long as the bucket allows.

**Test.** `test_a_listing_across_a_border_is_complete_and_paged`.
