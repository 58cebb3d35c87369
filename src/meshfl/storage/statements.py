"""The schema of a store, and the SQL statements that read it."""

# Inserting into the view `changes` writes or deletes rows, so that a batch is one statement.
# Every call into SQLite releases the GIL, and regaining it from the event loop takes a while.
SCHEMA = """
BEGIN;
CREATE TABLE entries (key BLOB NOT NULL UNIQUE, checksum INTEGER NOT NULL, value BLOB NOT NULL);
CREATE VIEW changes AS SELECT key, checksum, value FROM entries;
CREATE TRIGGER apply_change INSTEAD OF INSERT ON changes BEGIN
    DELETE FROM entries WHERE NEW.value IS NULL AND key = NEW.key;
    INSERT INTO entries SELECT NEW.key, NEW.checksum, NEW.value WHERE NEW.value IS NOT NULL
        ON CONFLICT (key) DO UPDATE SET checksum = excluded.checksum, value = excluded.value;
END;
COMMIT;
"""
SELECT_ROWS = "SELECT key, checksum, value FROM entries"
SELECT_SCHEMA = "SELECT * FROM sqlite_master"
# SQLite takes `key` from the index, which has no checksum. A damaged entry there ends a scan or
# misleads a search without an error, so every entry that bounds a result is compared with its row.
IS_ENTRY_INTACT = "(key IS (SELECT key FROM entries AS other WHERE other.rowid = entries.rowid))"
ARE_NEIGHBORS_INTACT = f"""SELECT
    (SELECT {IS_ENTRY_INTACT} FROM entries WHERE key < :key ORDER BY key DESC LIMIT 1) IS NOT 0
    AND (SELECT {IS_ENTRY_INTACT} FROM entries WHERE key >= :key ORDER BY key LIMIT 1) IS NOT 0"""
IS_IN_RANGE = "(key >= :start AND key < :stop)"
# The first entry after the range is returned too, without its value.
SCAN_ENTRIES = f"""
    SELECT {IS_ENTRY_INTACT}, key, checksum, CASE WHEN {IS_IN_RANGE} THEN value END FROM entries
    WHERE (substr(key, -length(:suffix), length(:suffix)) = :suffix
        OR NOT ({IS_IN_RANGE} AND {IS_ENTRY_INTACT}))"""
SCAN_ASCENDING = f"{SCAN_ENTRIES} AND key >= :start ORDER BY key LIMIT :row_count"
SCAN_DESCENDING = f"{SCAN_ENTRIES} AND key < :stop ORDER BY key DESC LIMIT :row_count"
SCRUB_ROWS = """
    SELECT rowid, (SELECT rowid FROM entries AS other WHERE other.key = entries.key),
        key, checksum, value
    FROM entries WHERE rowid > ? ORDER BY rowid LIMIT ?"""
