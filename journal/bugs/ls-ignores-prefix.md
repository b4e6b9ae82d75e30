# `ls` listed keys outside its prefix

**Found by** an independent model tester of the clients. The URL was a lead from reading.

**Symptom.** `ls ++` and `ls --start-after= PREFIX` listed everything. Separately, `init --etcd http://:2379` was accepted.

**Cause.** CLI11 takes `++` for the end of a subcommand, and gives `--name=` the next argument. The check of a URL looked only at one character.

**Fix.** Such arguments pass the parser with a zero byte appended, which every option removes again. That covers all commands, so `--yes=` is no longer a yes. A URL's authority goes through `ParseAddress`.

**Tests.** `test_arguments_keep_their_meaning`; the table of invalid settings in `config_test.cc`.
