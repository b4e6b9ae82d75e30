# Faults of an index server's disk stopped listings, or the server

**Found by** independent model testers of the clients and connectors, and of the assumptions about other software.

| Symptom | Cause | Fix |
|---|---|---|
| With a frozen file system and the other server down, all listings after the first 200 failed | After 256 waiting scans the server answered `kOverloaded`, after which clients never list directly | If no scan has ended for 1 s, it refuses new and waiting requests with `kNotServing`. The waiting ones matter: a client keeps waiting for a server that answers others. |
| With a bad sector in a table file it exited at each start | RocksDB reports EIO as `IOError` | EIO, EBADMSG and EUCLEAN count as damage. Other errors, such as EMFILE, erase nothing. |
| After `rm DATA/*` beside the running server, it refused its own directory | It created new files there, without the marker file | RocksDB creates no file once the marker is gone. That error counts as damage, so the server starts a new store. |

Accepting any directory with only RocksDB's file names was rejected: `20270110.log` is one.
A file that RocksDB creates while `rm` runs, before the marker is deleted, still blocks the start if the server is stopped before it creates another.

**Cost.** One `access` for each new file, and one map entry for each scan; neither shows in the [measurements](index-cursor-past-lost-rows.md). A scan that alone takes over 1 s is now refused, where clients gave up after 1.5 s.

**Tests.** `test_clients_list_directly_while_the_disk_of_the_server_hangs`, `test_server_erases_a_store_with_a_bad_sector`, `test_files_are_deleted_while_the_server_runs`.
