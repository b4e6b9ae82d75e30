# Running out of inodes

## The problem

The space state counted only bytes. On ext4 with one inode for each MiB, objects of 130 KiB used the last inode while 80% of the bytes
were free. The journal then could not create its next segment, so no delete became durable, and `status` showed no full node.

## Options

- **Convert inodes to bytes**, by the average file size. One state machine would do, but garbage collection and the index size their
  files by the byte reserve, and the reported free space would be wrong.
- **A reserve of inodes beside that of bytes**, with the same thresholds. Chosen. It is 1% of the inodes, from 32 to 4,096.

A threshold alone is not enough. A small store has segments of 128 KiB and index files of 32 KiB, so the deletes themselves would use
up the reserve. Under twice the reserve, both therefore grow to 1/32 of the free bytes. Many uploads can also start between two
measurements, so each new blob is counted when it is admitted. Eight empty files hold real inodes, for a disk that another program fills.

A quota shows in no measurement. A write that fails for lack of space now makes the store full for a second, whatever `statvfs` says.

On the same file system, the nodes now report full at 87% of the inodes, puts fail with "too few voters have disk space", and deletes
succeed, also after a restart.
