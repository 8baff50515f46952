import {execFile} from "node:child_process";
import {ROOT, DIR, log, sleep, setUp} from "./chat.mjs";
Object.assign(setUp, {javaOptions: "-Xmx400m -XX:TieredStopAtLevel=1", readyMillis: 150000, undoesRemovals: true});
export const arg = (name, or) => process.argv.find(a => a.startsWith(name + "="))?.slice(name.length + 1) ?? or;
let state = +arg("seed", 1);
export const random = () => { state = state + 0x6D2B79F5 | 0; let t = Math.imul(state ^ state >>> 15, 1 | state); t = t + Math.imul(t ^ t >>> 7, 61 | t) ^ t; return ((t ^ t >>> 14) >>> 0) / 2 ** 32; };
export const pick = (a, r = random) => a[Math.floor(r() * a.length)], any = a => pick(a, Math.random);
export const some = (a, n) => a.map(x => [random(), x]).sort((x, y) => x[0] - y[0]).slice(0, n).map(x => x[1]);
export const troupe = (i, ...a) => new Promise(r => execFile(`${ROOT}/bin/troupe`, [...a, "-c", `c/n${i}/troupe.properties`], {cwd: DIR, env: {...process.env, TROUPE_PREBUILT: "1", JAVA_OPTS: "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC"}}, (e, out, err) => r(out + err)));
export async function well(i, ms = 120000) {
  let s; for (const end = Date.now() + ms; Date.now() < end; await sleep(1500)) { s = await troupe(i, "status"); if (/All is well/.test(s) && !/on its way home/.test(s)) return true; if (/set aside/.test(s) && s.split("\n").filter(l => l.trim() && !/^(NODE|n\d+ +up )/.test(l)).every(l => /set aside|^Cluster|view/i.test(l))) return true; }
  log("NOT WELL", s); return false;
}
export const wrong = []; export const violation = (...a) => { wrong.push(a); if (wrong.length < 30) log("VIOLATION", ...a); };
