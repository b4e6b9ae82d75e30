# `status --json`, `explain` and the metrics called serving groups unavailable

**Found by** an earlier check of the promises, which [fixed only plain `status`](../status-after-failover.md).

**Cause.** A monitor counts a group as unavailable until its new primary reports.

**Fix.** Both commands confirm such an answer with new reports, which can take 2 s. A scrape cannot wait, so the metrics count a group as `unreported` if it has a live quorum and was reported as serving within 8 s.

**Tests.** `BackgroundPolicyTest.GroupInAFailoverIsUnreportedOnlyBriefly` and `test_json_status_and_explain_count_a_group_as_serving_after_its_takeover`.
