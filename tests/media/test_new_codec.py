"""A camera restarts in a codec that its readers cannot follow."""
import unittest

from cluster import Cluster, wait_until
from gallery import Looped, Stage
from studio import FPS, free_port
from switcher import Decoder, Router


class NewCodecTest(unittest.TestCase):
    def test_srt_readers_are_hung_up_on_and_play_when_they_call_again(self) -> None:
        stage = Stage(self.enterContext(Cluster()), ppm=0)
        camera = stage.roll([Looped("cam", 20)])
        served = f"srt://127.0.0.1:{free_port()}"
        stage.studio.shell(f"exec framealign serve cam --to {served}")
        addresses = [served, Router(stage.studio, "--destination program=cam").url("program")]
        readers = [Decoder(stage.studio, address) for address in addresses]
        for reader in readers:
            reader.wait_for(FPS)
        camera.kill()
        stage.roll([Looped("cam", 20, "hevc-b")])
        wait_until(lambda: all(reader.process.poll() is not None for reader in readers), "the readers have ended")
        for address in addresses:
            Decoder(stage.studio, address).wait_for(FPS)


if __name__ == "__main__":
    unittest.main()
