# Routes did not outlast a router's new port

## Found by
A model that tested the operator's tools.

## How it showed
After `listen` was changed in the show file, each destination went back to its first camera.

## Cause
The file of routes was named by the port, since routers that are started by hand may share a name.

## Fix
A show file's router, whose name is its own, uses `NAME.0.routes`. At its first start it takes over the file of its port.

## Test
`test_routes_outlast_a_new_port` in `tests/media/test_show.py`.

## Cost
None. A router that is started by hand on another port is another router, unless it has the same `--routes`.
