#!/usr/bin/env python3
"""Brings the results of all machines to one, also those of the nodes that were killed.

    gather.py receive HOST:PORT FOLDER COUNT     on the machine HOST, until COUNT others have sent theirs
    gather.py send HOST:PORT FOLDER              on each other

It neither encrypts nor asks who sends, so use it only on a private network.
"""
import os
import shutil
import socket
import sys
import tarfile
import time

PATIENCE_S = 600
if len(sys.argv) < 4 or (sys.argv[1], len(sys.argv)) not in (("receive", 5), ("send", 4)):
    sys.exit(__doc__)
host, port = sys.argv[2].rsplit(":", 1)
address, folder = (host, int(port)), sys.argv[3]
socket.setdefaulttimeout(PATIENCE_S)


def receive(count):
    os.makedirs(folder, exist_ok=True)
    with socket.create_server(address, backlog=count) as server:
        for _ in range(count):
            with server.accept()[0] as sender, sender.makefile("rb") as stream:
                with tarfile.open(fileobj=stream, mode="r|") as archive:
                    for file in filter(tarfile.TarInfo.isfile, archive):
                        with open(os.path.join(folder, os.path.basename(file.name)), "wb") as copy:
                            shutil.copyfileobj(archive.extractfile(file), copy)
                stream.read()
                sender.sendall(b"!")


def connect():
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return socket.create_connection(address)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(1)


def send():
    with connect() as receiver:
        with receiver.makefile("wb") as stream, tarfile.open(fileobj=stream, mode="w|") as archive:
            for file in filter(os.DirEntry.is_file, os.scandir(folder)):
                archive.add(file.path, file.name)
        receiver.shutdown(socket.SHUT_WR)
        if receiver.recv(1) != b"!":
            sys.exit("The receiver has not confirmed the files")


receive(int(sys.argv[4])) if sys.argv[1] == "receive" else send()
