# Weather for many zones stopped training, and filled the gateway

**Found by** a run with 280,000 devices and 4,096 zones, and a review of growth over time. With 12,000 devices and 2,295 zones, no epoch was committed for a minute.

**Cause.** Each device on a path verified each signature again, and replies on streams were not paced. The store's limit assumed 24 kB a zone, and kept each superseded
observation of a day.

**Fix.** A node remembers the digests of the replies that it has verified. Its devices share a rate of 1,500 issues a second for the replies that they start. Superseded
observations are dropped, and the limit is 64 KiB a zone. The longest time without an epoch is now 2 s in that case (measured).

**Test.** `test_a_node_verifies_a_reply_once_for_all_devices_on_its_path`, `test_the_devices_of_a_node_share_one_rate_of_replies`,
`test_a_zone_that_is_published_every_2_hours_fits_its_share_of_a_gateway`.

**Cost.** One gateway needs 3 minutes for the history of 4,096 zones (computed), and may store 268 MB.
