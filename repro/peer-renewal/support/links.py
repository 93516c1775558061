"""Loopback TCP proxies with a fixed delay."""
import asyncio
import contextlib
import threading
import time

from cluster import find_free_port

loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float, first_delay_s: float) -> None:
    """Forwards the data and the end of one direction, so that a half-close passes."""
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def write_chunks() -> None:
        with contextlib.suppress(OSError):
            while True:
                due_time, data = await chunks.get()
                await asyncio.sleep(due_time - time.monotonic())
                if not data:
                    return writer.write_eof()
                writer.write(data)
                await writer.drain()

    task, next_delay_s = asyncio.create_task(write_chunks()), first_delay_s
    while True:
        try:
            data = await reader.read(1 << 18)
        except OSError:
            data = b""
        chunks.put_nowait((time.monotonic() + next_delay_s, data))
        if not data:
            return await task
        next_delay_s = delay_s


def start_link(target_port: int, round_trip_s: float) -> int:
    """Returns the port of a proxy to target_port. The first data of a connection takes one more round trip, for TCP's handshake."""
    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
            delay_s = round_trip_s / 2
            await asyncio.gather(copy_stream(reader, target_writer, delay_s, delay_s + round_trip_s), copy_stream(target_reader, writer, delay_s, delay_s))
            target_writer.close()

    port = find_free_port()
    asyncio.run_coroutine_threadsafe(asyncio.start_server(forward_connection, "127.0.0.1", port), loop).result()
    return port
