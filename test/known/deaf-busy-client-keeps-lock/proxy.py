"""proxy.py COMMAND: runs it in a network of its own, behind a proxy to the nodes.

Once the file "deaf" is there, the proxy passes nothing back.
"""

import asyncio
import ctypes
import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

CLONE_NEWNET = 0x40000000


def inside():
    """Only the thread that runs this moves to the new network."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    listeners = [socket.create_server(("127.0.0.1", port)) for port in (*range(7000, 7005), 7100, 7101)]
    subprocess.Popen(sys.argv[1:])
    return listeners


async def pipe(reader, writer, to_client):
    try:
        while data := await reader.read(1 << 16):
            if not (to_client and os.path.exists("deaf")):
                writer.write(data)
    finally:
        writer.close()


async def link(from_client, to_client):
    from_node, to_node = await asyncio.open_connection(*to_client.get_extra_info("sockname"))
    await asyncio.gather(pipe(from_client, to_node, False), pipe(from_node, to_client, True), return_exceptions=True)


async def serve(listeners):
    servers = [await asyncio.start_server(link, sock=listener) for listener in listeners]
    await asyncio.gather(*(server.serve_forever() for server in servers))


with ThreadPoolExecutor() as thread:
    listeners = thread.submit(inside).result()
asyncio.run(serve(listeners))
