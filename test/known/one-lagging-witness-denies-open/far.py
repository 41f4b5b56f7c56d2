"far.py SECONDS ADDRESS...: a proxy for each address, from port 6000 on, that delays each way."
import asyncio
import sys
import time

delay, addresses = float(sys.argv[1]), [a.split(":") for a in sys.argv[2:]]


async def pass_on(reader, writer):
    queue = asyncio.Queue()

    async def send():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(due - time.time())
            if not data or writer.is_closing():
                return writer.close()
            writer.write(data)

    sending, data = asyncio.create_task(send()), True
    while data:
        try:
            data = await reader.read(65536)
        except OSError:
            data = b""
        queue.put_nowait((time.time() + delay, data))
    await sending


async def main():
    kept = []
    for n, address in enumerate(addresses):

        async def link(reader, writer, address=address):
            kept.append(asyncio.current_task())
            try:
                theirs, ours = await asyncio.open_connection(*address)
            except OSError:
                return writer.close()
            await asyncio.gather(pass_on(reader, ours), pass_on(theirs, writer))

        kept.append(await asyncio.start_server(link, "127.0.0.1", 6000 + n))
    print("ready", flush=True)
    await asyncio.Event().wait()


asyncio.run(main())
