# An idle node claimed a majority after it was cut off

**Found by** an independent test of the operator's commands. On DTLS with 15-minute rounds, `device revoke` printed `Published` two minutes after
the region's proposer had lost all its links.

**Cause.** The receipt rested on the last wave. Between rounds no wave runs, and no field link is probed.

**First fix.** A node probed its parent before it gave a receipt, and a root its children. That missed [a more distant cut](distant-cut-claims-majority.md), whose fix has replaced it.
