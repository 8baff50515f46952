# W789. A post writes lines of the server's log

**Found by** a model's test of the guards on real nodes, at `3cbd999b`.

**How it showed.** A hook threw an exception that quoted a post. Its line breaks and terminal escapes reached the log.

**Cause.** The log's format escaped nothing.

**Fix.** The format replaces control characters in messages and traces, and indents every line of an entry but the first.

**Test.** `LogFormatTest`.

**Cost, and options that lost.** An application with a log format of its own must do the same. Escaping in `CrashReports` lost, since it would cover one logger of many, and not the trace.
