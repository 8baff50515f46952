"""Nodes of `bin/tidewire serve`, used through the server API and a WebSocket sign-in."""
import base64, hashlib, hmac, http.client, json, os, socket, struct, subprocess as sp, threading, time
from rig import operations
SECRET = KEY = 'only-for-this-test-0123456789abcdef0123456789'
class Server(operations.Node):
    def start(s, checkout=None):
        r = s.rig
        for name in 'tidewire.secret', 'tidewire.api-key':
            if not os.path.exists(f'{r.dir}/{name}'): os.write(os.open(f'{r.dir}/{name}', os.O_CREAT | os.O_WRONLY, 0o600), KEY.encode())
        out = open(f'{r.dir}/{s.name}.log', 'a')
        s.p = sp.Popen([(checkout or r.checkout) + '/bin/tidewire', 'serve', s.file, '--listen', f'127.0.0.1:{8080 + s.i}', '--api', f'127.0.0.1:{8180 + s.i}', *r.options], cwd=r.dir, stdout=out, stderr=out,
            env={**os.environ, **r.env, 'TROUPE_PREBUILT': '1', 'JAVA_OPTS': ' '.join(getattr(r, 'server_jvm', operations.JVM[1:] + ['-Xmx600m']) + [f'-Djava.io.tmpdir={r.dir}'])})
    def http(s, port, method, path, body=None, tag=None):
        c = http.client.HTTPConnection('127.0.0.1', port + s.i, timeout=30)
        try: c.request(method, path, body and json.dumps(body), {'Authorization': 'Bearer ' + KEY, **({'If-Match': tag} if tag else {})}); a = c.getresponse(); text = a.read()
        except (OSError, http.client.HTTPException) as e: return 0, e
        finally: c.close()
        return s.http(port, method, path, body, a.getheader('ETag')) if ('/members/' in path or '/posts' in path and method != 'DELETE') and b'"needs_tag"' in text else (a.status, text)
    def ready(s, secs=60):
        end = time.time() + secs
        while not s.up and time.time() < end: s.up = s.http(8080, 'GET', '/ready')[0] == 200; time.sleep(.2)
        return s.up
    def api(s, method, path, body=None):
        for _ in range(40):
            status, text = s.http(8180, method, '/v1' + path, body)
            if 200 <= status < 300: return json.loads(text or '{}')
            time.sleep(.3)
        raise RuntimeError((method, path, status, text))
    def rooms_of(s, user):
        """The rooms that a sign-in gives the user."""
        def b64(b): return base64.urlsafe_b64encode(b).rstrip(b'=')
        claims = b64(b'{"alg":"HS256"}') + b'.' + b64(json.dumps({'sub': user, 'exp': int(time.time()) + 600}).encode())
        text = json.dumps({'type': 'sign_in', 'left': {}, 'token': (claims + b'.' + b64(hmac.digest(SECRET.encode(), claims, hashlib.sha256))).decode()}).encode()
        with socket.create_connection(('127.0.0.1', 8080 + s.i), 30) as c:
            c.sendall(b'GET /chat HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: ' + base64.b64encode(os.urandom(16)) + b'\r\n\r\n')
            f = c.makefile('rb')
            while f.readline().strip(): pass
            c.sendall(struct.pack('>BBHI', 0x81, 0xfe, len(text), 0) + text)
            while True:
                kind, n = f.read(2); body = f.read(struct.unpack('>H', f.read(2))[0] if n == 126 else n)
                if kind == 0x81: return set(json.loads(body)['rooms'])
class Client:
    """One WebSocket connection, which keeps all that it is told."""
    def __init__(s, node, user, **more):
        def b64(b): return base64.urlsafe_b64encode(b).rstrip(b'=')
        claims = b64(b'{"alg":"HS256"}') + b'.' + b64(json.dumps({'sub': user, 'exp': int(time.time()) + 600}).encode())
        s.c = socket.create_connection(('127.0.0.1', 8080 + node.i)); s.got = []; s.ended = False; s.f = s.c.makefile('rb')
        s.c.sendall(b'GET /chat HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: ' + base64.b64encode(os.urandom(16)) + b'\r\n\r\n')
        while s.f.readline().strip(): pass
        s.send(**{'type': 'sign_in', 'left': {}, 'token': (claims + b'.' + b64(hmac.digest(SECRET.encode(), claims, hashlib.sha256))).decode(), **more})
        threading.Thread(target=s.read, daemon=True).start(); s.wait('signed_in')
    def frame(s, kind, body): s.c.sendall((struct.pack('>BBI', kind, 0x80 | len(body), 0) if len(body) < 126 else struct.pack('>BBHI', kind, 0xfe, len(body), 0)) + body)
    def send(s, **m): s.frame(0x81, json.dumps(m).encode())
    def read(s):
        try:
            while True:
                kind, n = s.f.read(2); body = s.f.read(struct.unpack('>H', s.f.read(2))[0] if n == 126 else n)
                if kind == 0x81: s.got.append(json.loads(body))
                if kind == 0x89: s.frame(0x8a, body)
                if kind == 0x88: s.c.shutdown(socket.SHUT_RDWR)
        except (ValueError, OSError): s.ended = True
    def all(s, type): return [m for m in s.got if m['type'] == type]
    def wait(s, type, secs=20):
        end = time.time() + secs
        while not s.all(type): assert time.time() < end and not s.ended or s.all(type), (type, s.got); time.sleep(.05)
        return s.all(type)[-1]
    def close(s): s.c.shutdown(socket.SHUT_RDWR)
