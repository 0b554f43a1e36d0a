# An error printed a password that has a slash

**Found by** the tester "clients", a model (N1.4).

**How it showed.** TypeScript's error for `https://USER:PASS/WORD@HOST` had the password. So it had with `#` and `?`.

**Cause.** It cut out only credentials that are well formed. Both libraries had a second leak: `USER:12/WORD@HOST` parses, as a host, a port and a path, and every error printed those.

**Fix.** Messages begin after the last `@`. Both libraries refuse an `@` in a path or fragment, which must now be written `%40`.

**Tests.** "a malformed URL's password goes into no message", and `a_password_that_would_pass_for_a_port_and_a_path_is_refused_and_not_printed`.
