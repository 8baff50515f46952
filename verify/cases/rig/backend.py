"""The chat's server API, asked as a backend does that repeats a request until it has an answer."""
import http.client, json, random, time
from rig import operations
from rig.servers import KEY, Server
def chat(r, shards=48, **env):
    r.kind = Server; r.env = {'TROUPE_NODE_SHARDS': str(shards), **env}; r.server_jvm = operations.JVM[1:] + ['-Xmx500m', '-XX:ActiveProcessorCount=2']
def ask(x, method, path, body=None, tag=None, secs=20):
    c = http.client.HTTPConnection('127.0.0.1', 8180 + x.i, timeout=secs)
    try:
        c.request(method, '/v1' + path, None if body is None else json.dumps(body), {'Authorization': 'Bearer ' + KEY, **({'If-Match': tag} if tag else {})})
        a = c.getresponse(); return a.status, json.loads(a.read() or '{}'), a.getheader('ETag')
    except (OSError, http.client.HTTPException) as e: return 0, {'reason': repr(e)}, None
    finally: c.close()
def must(r, method, path, body=None, secs=150):
    """Repeats it on any node until it has a final answer."""
    end, tag = time.time() + secs, None
    while True:
        code, a, offered = ask(random.choice(r.live() or r.nodes), method, path, body, tag)
        if code in (428, 412) and offered: tag = offered; continue
        if code not in (0, 202, 429, 503, 504) or time.time() > end: return code, a
        time.sleep(.2)
def get(r, path):
    code, a = must(r, 'GET', path, secs=40); assert code == 200, (path, code, a); return a
