# A form stored a wrong key, or a literal `${filename}`

**Found by** a model tester that replayed the scenarios of public bug reports. `C:\Data\scan.pdf` gave the key `C:Datascan.pdf`, a name that ended in a backslash became empty without an error, and the variable stayed literal in metadata, `Content-Disposition` and redirects.

**Cause.** The part's header was parsed as an HTTP header, where a backslash escapes. Browsers escape none. The variable was replaced only in `key`.

**Fix.** A quoted value ends at the first quote that a semicolon or the end follows, which also reads the `\"` of other clients. One without an end is refused. The variable is replaced in every field before the policy is checked, for at most 20 KiB in all.
The name is percent-encoded in a redirect, and its quotes in `Content-Disposition`, so that it stays text there.

**Cost.** A policy with an exact condition on a field that has the variable now compares the file's name, as for `key`.

**Test.** `tests/s3/test_form_file_names.py`.

**Regression.** The first fix ended a value at any quote before a semicolon, also an escaped one, and so stored `say "hi"; take 2.mp4` under an empty name. An independent model tester of the fix found it. The first unescaped quote now has precedence.
