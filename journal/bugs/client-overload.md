# Overload of one client failed requests, or its process

**Found by** earlier model testers of load.

**Symptom.** A backlog outlived an outage by up to a minute, a hot key ended in unknown outcomes, many large gets timed out on a limited link, and gets aborted a program with little address space.

**Cause.** The client bounded only the number of small requests in flight.

**Fix.** They had been fixed by the admission policy of [admission.md](../admission.md) and the budgets of [byte-budgets.md](../byte-budgets.md).

**Tests.** `AdmissionModelTest.BacklogOfAnOutageDrainsAlsoIfSomeGroupsReturnLate`, `AdmissionControlTest.FewWritesOvertakeARunningOneOfTheirGroup`, `TransferWindowTest.FillsTheLinkAndNoChunkIsOverdue`,
`ClientMemoryDeathTest.LackOfAddressSpaceIsAnError`.
