// W2460, on nodes that lack CAP_SYS_NICE, as in the Helm chart.
import {starve} from "../rig/audience.mjs";
await starve(false);
