# The gateway's role, and the rotation of keys

## Problem

Every application with the client key could read, replace and delete S3 objects through their native keys under `.s3/`, past all
scopes and policies, and without a line in the access log. A leaked key of the cluster could be replaced only by a full stop,
since a process held one key of each kind and read it once.

## Who is a gateway

| Option | Outcome |
|---|---|
| A new value of `Role` | The first plan. Servers of 0.2.0 refuse such a Hello, so a gateway's configuration would have to change in the middle of an upgrade. A forwarded chunk names its client by ID alone, so the node that answers would not know the role. |
| A flag on each connection | A client could claim a gateway's ID, take its second connection and receive its payloads. |
| A gateway key derived from the admin key | Servers need no new file, but neither key can be revoked alone. |
| A bit of the client's ID, which needs a second HMAC in the handshake | Chosen. Servers of 0.2.0 ignore the appended HMAC, and every state machine can tell a gateway from its `PeerId`. |

A server admits the bit without the key below cluster version 3, where it grants nothing, and closes such connections when the version rises.
`finish-upgrade` lists them beforehand. The setting has a default path, since 0.2.0 refuses a configuration with an unknown setting.

The second HMAC covers only the Hello, which can be replayed. So the Challenge and the Proof are signed with the gateway key too.

## Where keys are checked

A node checks the keys of a client's request once, before it dispatches it. A relayed listing reaches the primary from a node, so the
primary cannot filter by its caller. Listings therefore hide S3 keys from everybody unless their prefix is itself an S3 key, and that
prefix is checked like a key. A scan seeks past the hidden range, so a native listing does not pay for the S3 objects.

A retained value (rule O) was readable at first, since its key names only the hash of its owner. That of an S3 key now has `.s3/` after the retained prefix,
which `FindS3Prefix` knows. The mark was at the end at first, which hid these keys from the [collector](upload-check.md) too. A value that was retained before cluster version 3 has none.

One path is not checked. A blob can be read by its ID, which contains the 63 random bits of its gateway's ID and appears only in replies
about its key.

## Rotation

A file holds several keys; the first signs and all verify. Three steps then keep every pair of processes compatible.

- Servers read the files on SIGHUP, and close the connections of removed keys. Without that, a revoked peer would stay connected for ever.
- A library has no signal. A timer would put file I/O on every client's thread, and a read before each dial would put it into each failover.
  So a client reads its files when it is refused, and treats the refusal as a lost connection if the keys have changed.

`tests/cluster/test_key_rotation.py` replaces all four keys under load, with a node's restart after each step. No request failed. On a machine that
others were compiling on, the longest write took 234 ms natively and 227 ms through S3, restarts included.
