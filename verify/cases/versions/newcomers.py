"""What a new user meets: the rollback of an application whose types have changed, and the demo."""
import re, subprocess
from rig import APPS
from rig.shop import Rig, get, within

FINDS = ["rollback-blocks-removal", "demo-waits-for-quiet-room"]


def rollback_blocks_removal(r, control):
    """The control leaves the added field at its default."""
    r.deploy(1)
    r.ask("cart/get")
    r.deploy(2)
    assert "hat" in r.ask("cart/add/" + ("" if control else "red"))
    r.deploy(1)
    removed = within(60, lambda: "items={}" in r.ask("cart/get", quiet=True))
    r.ask("cart/get")
    print(f"The logs have {r.logs().count('parts that this save would erase')} refusals")
    r.troupe("list", "cart", "--unreadable")
    r.troupe("status")
    return not removed


def demo_waits_for_quiet_room(r, control):
    """The control posts again after the kill. It needs Chromium and Node.js 20.10."""
    r.spawn("demo", r.checkout + "/bin/tidewire", "demo")
    flags = "--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync"
    r.spawn("browser", "chromium", *flags.split(), "--no-proxy-server", "--user-data-dir=browser", "--remote-debugging-port=9222", "about:blank")
    url = within(180, lambda: re.search(r"Open (http\S+)", open("demo.log").read()))[1]
    assert within(60, lambda: get("http://127.0.0.1:9222/json/version")[0] == 200)
    command = ["node", "--no-warnings", "--experimental-websocket", APPS + "/demo-page.mjs", url] + ["control"] * control
    header = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    print("The room's header says:", header.strip())
    return header.startswith("waiting")
