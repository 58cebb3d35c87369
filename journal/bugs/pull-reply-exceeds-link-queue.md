# A replica never refilled after a change to a large model

**Found by** an independent test of the limits, on real nodes with field links.

**Cause.** A request asked for 12 versions by the size of the former model. The reply of 20 MB closed the link, so the estimate was never corrected.

**Fix.** The supplier ends a reply once it fills the pull's budget.

**Test.** `test_a_reply_is_bounded_whatever_model_size_the_request_expected`.
