# A codec derived from records

**The problem.** Messages must be plain records, old and new nodes must understand each other, shared state uses the bytes as keys
on disk, and at 3 million remote messages a second a message has about 330 ns for everything that its sender does.

## Tags without annotations
Protobuf numbers fields by hand. With nothing to annotate, a field can be known by its position or by its name.
- *Position* breaks silently when a middle field is removed: the wrong answer. Not built.
- *A schema exchanged per stream* gives the smallest frames, but the bytes mean nothing outside that stream. They could not be
  stored, nor encoded once for a fan-out to many nodes. Not built.
- *A hash of the name* (chosen): 23 bits a field, 32 a class. It costs 4 bytes a field, which matters little, since at scale the
  network's cost is packets. A clash inside one record is refused at registration; one between a removed and an added field has a
  chance of 1 in 8 million.

Fields are written by rising tag, so the reader matches them like two sorted lists, with no map and no array of arguments. The same
order, sorted sets and maps, and leaving out defaults make the bytes canonical. Leaving out defaults matters more than it looks: without
it, adding a field to a set's element type would change every stored key, and an element added before a deploy could not be removed after.

## Cost
Each record gets one composed method handle per direction, and one for the immutability check. `experiments/codec/CodecCost.java`,
five classes in turn, texts of 20-180 characters, on a shared and busy machine:

| | check and weigh | encode | decode |
| --- | --- | --- | --- |
| two numbers | 10 ns | 34 ns | 34 ns |
| chat post, ASCII | 19 ns | 97 ns, no garbage | 68 ns, only the result |
| the same with an emoji | 17 ns | 243 ns, 441 B | 165 ns |
| post inside a record with a list of 3 | 46 ns | 192 ns, no garbage | 153 ns |

The aims were "a few ns" and 150 ns. The check misses the first: it is a class look-up and one call through a handle that is not
a constant. Text that is not ASCII misses the second, and makes garbage, because it goes through `String.getBytes`.

## Traps
- A message can share parts: 90 levels of `Pair(x, x)` is 2 KB with 2^90 paths. An identity set on every send would cost more than
  the check. So the first walk keeps no set and gives up at 256 KiB; only then does a second one remember the heavy parts.
- An accessor can be overridden to hide a mutable field, so fields are read directly.
- `String.getBytes` turns half a surrogate pair into `?`. A text cut at a length limit has those, so it travels as UTF-16.
- The first version counted `Bytes` as a level when weighing but not when encoding, so the deepest value that could be sent was
  refused on arrival. The test of the exact limit found it.
