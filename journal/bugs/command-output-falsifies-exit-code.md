# The state of a standard stream falsified exit codes

**Found by** an independent model tester of the clients, and an independent model tester of the others' untried leads.

**Symptom.** An applied write ended with SIGPIPE or SIGABRT. With its output closed, `get` wrote to the client's own eventfd and exited with 0.

**Cause.** SIGPIPE was not ignored, `fmt::print` throws, and descriptors 0 to 2 could be reused.

**Fix.** Writes ignore errors of their output, `restore-previous` included. Errors are printed without exceptions. Every program fills closed standard descriptors with one on which reads and writes fail.

**Tests.** `test_the_exit_code_of_a_write_does_not_depend_on_its_output`, `test_a_closed_descriptor_is_an_error`.
