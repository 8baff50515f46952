# W46. `bin/tidewire token` makes a token for another user than the one named

**Found by** a model review of the chat.

**How it showed.** The token for `@@ada` was one for `@ada`, and for `@name` the command took the user from the file `name`, if there was one. In a locale that is not UTF-8, users whose names differed only in letters beyond ASCII got tokens for one and the same user.

**Cause.** The parser of the command line reads arguments from a file after an `@`. And the JVM puts U+FFFD in place of each byte of an argument that the locale cannot decode.

**Fix.** `bin/tidewire` reads no arguments from files, as `bin/troupe` already did not. `token` refuses a name with U+FFFD, and says which locale to use. The other command lines are those of checks and benchmarks, which take no user's name, and are unchanged.

**Test.** `TokenCommandTest`, three of whose five cases failed without the fix.

**What failed on the way.** Nothing.

**Cost.** The command cannot make a token for a name that really has U+FFFD. A locale such as ISO-8859-1 decodes every byte, so a name in UTF-8 is misread there unnoticed, although no two names become one.

**Review.** The real command was given ten names, among them `@@ada`, `@pom.xml`, quotes, a leading space and bytes that the locale could not decode. Each token was for the name as given, and the two undecodable names were refused.
