# A stale holder route kept every search incomplete

**Found by** the campaign with loss and reordering above the link layer, where it blocked a rollback for good.

**Cause.** A device tells its parent the holders in its subtree only after a change. If such a message was lost or overtaken, all ancestors expected a holder that never replied.

**Fix.** If a child's reply to a search omits a holder of its route, the parent returns that route, and the child sends the true one. The parent does not
correct the route itself, since the reply may be older than the route, or empty after a loop. Release 0.5.0 ignores a route from its parent.

**Test.** `test_a_search_corrects_a_stale_route`.
