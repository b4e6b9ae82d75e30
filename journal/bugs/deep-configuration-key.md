# A very deep key in the configuration crashed every program

**Found by** an independent model tester of other testers' leads, with a key of 200,000 dotted parts.

**Cause.** toml++ limits the nesting of values but not of dotted keys, and recurses over them.

**Fix.** A file with more than 4,096 dots is refused before it is parsed. A limit for each line would not do, since a table's header, a key and 256 nested values add up.

**Test.** A case in the table of bad settings in `src/base/config/config_test.cc`.
