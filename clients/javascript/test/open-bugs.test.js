// These are expected to fail.
import assert from "node:assert/strict";
import {test} from "node:test";
import {settle, Stage} from "./stage.js";

// W1132.
test("an unconfirmed post is not given up before its patience ends", async context => {
  const stage = new Stage(context, {patienceMs: 300_000});
  stage.keysMs = 60_000;
  stage.answer = () => false;
  let isGivenUp = false;
  stage.chat.post("hall", "a").catch(() => (isGivenUp = true));
  await settle();
  stage.isReachable = false;
  stage.drop();
  await stage.pass(100_000);

  assert.equal(isGivenUp, false);
});
