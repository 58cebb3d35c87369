"""Takes a data directory off the chain that lost a fork."""

import logging
import tempfile
import time
from pathlib import Path

from meshfl.host import archive
from meshfl.node.files import sync_directory, sync_trees
from meshfl.node.storage.backup import copy_database
from meshfl.node.storage.data_directory import STATE_FILE, Identity, open_store

COPY_PREFIX = "forked-"

logger = logging.getLogger(__name__)


def discard_forked_chain(data_directory: Path, identity: Identity) -> None:
    """If the locked directory knows a rival chain, make its devices rejoin as empty.

    The versions since the fork are removed, since the rival uses their names and rounds too.
    A subdirectory keeps the whole former store for `meshfl export`.
    """
    with open_store(data_directory / STATE_FILE, identity) as store:
        states = set(archive.read_states(store)[0].values())
    common_numbers = [
        state.head.record.lineage.find_common_number(state.rival.record.lineage)
        for state in states
        if state.rival is not None
    ]
    if not common_numbers:
        return
    prefix = time.strftime(f"{COPY_PREFIX}%Y%m%dT%H%M%SZ-", time.gmtime())
    copy_directory = Path(tempfile.mkdtemp(prefix=prefix, dir=data_directory))
    copy_database(data_directory / STATE_FILE, copy_directory)
    sync_trees([copy_directory])
    sync_directory(data_directory)
    with open_store(data_directory / STATE_FILE, identity) as store:
        store.write_batch(dict.fromkeys(archive.list_keys_after(store, min(common_numbers))))
    logger.warning("the versions of the forked chain are kept in %s", copy_directory)
