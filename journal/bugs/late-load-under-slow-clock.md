# Under a slow clock, one late load set acknowledged readings aside

**Found by** a review of [clock corrections](clock-behind-post.md). A device had readings up to today, its node's clock fell three days behind, and a late load for just that hour moved the origin back by three days.

**Cause.** A new load for the node's hour counted as proof that the clock had been ahead and was corrected. The posts and the node's clock are the same in both cases.

**Fix.** A third input: the request's `Date` header, which `NodeClient` now sends. A sender whose clock is over an hour ahead of the node's posts a late load, which corrects nothing.

**Remains.** Without the header, or if the sender shares the wrong clock, the two cases still have equal inputs. So has a clock that falls into a gap of the readings. The device's `reason` names the readings, and they return with the clock.

**Cost.** 36 bytes per request.

**Test.** `test_a_late_load_under_a_clock_behind_the_sender_hides_no_reading`.
