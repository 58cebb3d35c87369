"""The output of an acceptor. It has its own module, since mypyc compiles none with a Struct."""

from msgspec import Struct

from meshfl.protocol.records import Epoch
from meshfl.protocol.votes import Votes


class Ready(Struct, frozen=True, gc=False):
    needs_write: bool = False
    # The answer to the newest request. A request that is superseded earlier gets none.
    vote: Votes | None = None
    # The new head.
    committed: Epoch | None = None
