# W261. The server API and the JavaScript client ignore or misname some mistakes

**Found by** a separate model review, on five real nodes from a release's archive. It was never released.

**How it showed.** `?befor=` was ignored, so a pager got the newest page for ever. A body in Latin-1, with a byte order mark or a repeated name, or nested 600 deep, was told only that a message is one JSON object.
`watch(42)` did nothing, in silence. `HEAD` got 405.

**Cause.** Only bodies were checked for unknown names. All failures of the parser shared one text. A regular expression turns its argument into a string.

**Fix.** The history's query is checked as a body is, the error names the rule, the client checks the type, and `HEAD` is answered as `GET`.

**Test.** `ServerApiTest#aMistakeIsNeitherIgnoredNorMisnamed`, and one in `client.test.js`.
