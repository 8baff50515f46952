# D11. `--json` prints the control characters of a stored value

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
U+009B, which a terminal may obey, came out as it was. The plain output replaced it.

## Cause
JSON asks only for the first 32 control characters to be escaped.

## Fix
`Operation` escapes all of them, which leaves the value the same to a parser.

## Test
`ControlCharactersTest`.

## What failed on the way
Nothing.

## Cost
None.
