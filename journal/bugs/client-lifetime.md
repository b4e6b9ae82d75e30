# Uses that the headers allow crashed or deadlocked

**Found by** an independent model tester of the clients, and an independent model tester of the others' untried leads.

**Symptom.** SIGSEGV when a callback used an `Upload` that another thread had started. `~Client` deadlocked with a call on a transfer, and never returned if callbacks kept starting requests.

**Cause.** A call on the client's thread overtook posted ones. `Close` held a mutex while callbacks ran, and cancelled until no request was left.

**Fix.** A transfer counts its posted calls, and none passes them. No call waits for a callback or runs one: tasks after the start of `Close` go to a queue, and the thread lasts until the last transfer is gone.
An endless chain of requests cannot both end and run every callback, so it is dropped after 100,000.

**Tests.** The last four of `threaded_client_test.cc`.
