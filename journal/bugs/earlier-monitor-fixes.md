# Bugs of the monitors that earlier changes fixed

Independent model testers found these on release 0244dab. Their scripts pass.

| Bug | Cause and fix | Test |
|---|---|---|
| Old values after etcd was restored with the backups | `held-groups.md`, `lost-terms.md` | `held_groups_test.cc`, `test_etcd_and_backups_are_restored` |
| `rebuild-map` succeeded on an empty etcd, and stored nothing | It answered from an old read; `operator-answers.md` | `test_rebuild_map_stores_the_map_at_once_after_etcd_is_emptied` |
| A deposed monitor approved destroying all holders | `operator-answers.md` | `AdminTest.ADeposedMonitorAnswersFromTheNewestMap`, `test_no_query_succeeds_once_etcd_hangs` |
| etcd's NOSPACE alarm went unreported | `operator-answers.md` | `test_the_nospace_alarm_is_reported_as_an_outage` |
| Commands hid the cause of a failed handshake | `connection-errors.md` | `test_connection_errors.py` |
| etcd's peer port was open, and `ca_file` did not exclude the system's authorities | The manual's flags, and curl's default directory | `test_the_peer_port_of_etcd_needs_a_certificate`, `test_the_ca_file_excludes_the_authorities_of_the_system` |
| Packet loss, delay or overload got healthy nodes marked down | The timeout was 70 ms; `down-marks.md` | `PacketLossTest`, `DelayedRackTest`, `LivenessTest.TimeoutsGrowUnderOverloadAndStillDetectFailure` |

The last was checked on 6 real nodes under verified load, for 40 s each: 5% and 15% of all packets dropped, and 200 ms of delay on one rack and on all nodes. None gave a verdict or a failed request. Overload was not repeated.
