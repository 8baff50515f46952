# Slow machines among thirty

## The questions, written before any machine was borrowed

One machine holds four nodes of `thirty.json`'s size, so each has three peers there and no host takes its cores.

1. Where does the time go after the first fixes of 0.1.0? A node now lapses when it is 4 s behind, and `Live` asks the owner. Neither has met thirty machines.
2. Once slow nodes give up rooms, commits and clients: does the audit pass, and how far is the calm p99 above the echo's?
3. Does `full-scale.json` pass its audit on 120 machines with durable posts?
4. Do three nodes with a disk each carry all of `large-posts`?
5. What does each way to shorten a post's waits gain by itself? Four local nodes showed nothing, since their leads stay short. Thirty machines of four cores have the same streams and packets.
