# D7. After a node is killed, `bin/troupe` sends the token to whoever has its port

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
After SIGKILL, a plain socket on the old admin port received the admin token from `bin/troupe status`.

## Cause
`admin-url` was deleted only at an orderly close, and the command trusted it.

## Fix
A node deletes the file as soon as it has locked its folder, and holds a lock on `admin-lock` for as long as its endpoint listens. A command uses the URL only if that lock is held (`UrlFile`).
The file is locked before it gets its name, so a command cannot keep a node from starting. A process id with its start time would not have worked across containers.

## Test
`StaleAdminUrlTest`, which now also checks that a command reaches the node in the other JVM before it is killed.

## What failed on the way
Nothing.

## What is left
A node can die between the look at the lock and the connection. `--url` is taken as it is given.

## Cost
One more file in the data folder. An application that reads `admin-lock` in its own JVM drops the lock, and commands then need `--url`.

**Review.** By reading only, and nothing was found.
