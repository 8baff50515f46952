# Slowness makes no work

This is about all but [the logs](steady-logs.md).
