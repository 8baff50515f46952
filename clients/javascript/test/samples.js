// Values that the server takes as `data`: its extremes, and then random ones.

/** A message may be 500 deep, and is itself one of those levels. */
const DEEPEST = 499;
const TEXTS = ["", "id", "type", "__proto__", "+", "=", '\u0000\n"\\/', "\u2028<&'>", "żółw 🐢", "\uffff"];
const LEAVES = [...TEXTS, null, true, false, 0, -1, 0.1, 2 ** 53, -(2 ** 63), 2 ** 64 * 10, 1e21, 5e-324];

const nested = (depth, wrap) => (depth === 0 ? 1 : wrap(nested(depth - 1, wrap)));

export function* samples(seed, count) {
  const below = limit => (seed = (seed * 48_271) % 2_147_483_647) % limit;
  const value = depth => {
    const parts = () => Array.from({length: below(4)}, () => value(depth - 1));
    const kind = depth === 0 ? 0 : below(3);
    if (kind === 0) return LEAVES[below(LEAVES.length)];
    return kind === 1 ? parts() : Object.fromEntries(parts().map(part => [TEXTS[below(TEXTS.length)], part]));
  };
  yield nested(DEEPEST, inner => [inner]);
  yield nested(DEEPEST, inner => ({a: inner}));
  yield* LEAVES.filter(leaf => leaf !== null);
  for (let made = 0; made < count; made++) yield [value(5)];
}
