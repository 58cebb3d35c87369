# An idle node claimed a majority after it was cut off

**Found by** an independent test of the operator's commands. On DTLS with 15-minute rounds, `device revoke` printed `Published` two minutes after
the region's proposer had lost all its links.

**Cause.** The receipt rested on the last wave. Between rounds no wave runs, and no field link is probed.

**Fix.** On field links, a node probes its parent before it gives a receipt. A root probes its children, and adds up the subtrees that respond.
A cut further away stays undetected until the next wave. That needs a census per command, which takes minutes on radio.

**Cost.** One probe per link in the tree of the receiving device, and up to 5 s per upload.

**Test.** tests/node/test_majority_contact.py, which also shows the distant cut as an expected failure.
