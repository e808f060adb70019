"""Publish encoded frames to a framealign agent, and subscribe to groups that were captured together."""
from ._c import Error, now_ns
from ._publisher import Camera, Publisher
from ._subscriber import Frame, Gap, Group, Subscriber

__all__ = ["Camera", "Error", "Frame", "Gap", "Group", "Publisher", "Subscriber", "now_ns"]
